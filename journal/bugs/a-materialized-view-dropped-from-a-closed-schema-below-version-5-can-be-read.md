# A materialized view dropped from a closed schema below version 5 could be read

- **Found by** the work on [drops from closed schemas](the-past-forgets-the-closed-schema-from-which-a-relation-was-dropped.md), which left this case.
- **How it showed.** At version 4, one that PUBLIC may read is moved to a closed schema. Its past was then refused, but could be read again after its DROP.
- **Cause.** Below version 5 the timeline keeps the last schema only of tables. Without one, `was_moved_out_of_reach` took a relation not to have moved.
- **Fix.** It is taken to have moved, unless an heir of its name shows the same. Finding the move in the pages would be exact, but each read of the past would go through them all, and a named snapshot outlasts them.
- **Test.** `past/` has the reproduction of this name.
- **Cost.** A grant to PUBLIC does not reach one that was dropped below version 5 and not made again, even if it never moved.
