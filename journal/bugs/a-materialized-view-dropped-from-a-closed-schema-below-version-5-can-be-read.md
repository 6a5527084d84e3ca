# A materialized view dropped from a closed schema below version 5 can be read (open)

- **Found by** the work on [drops from closed schemas](the-past-forgets-the-closed-schema-from-which-a-relation-was-dropped.md), which left this case.
- **How it shows.** At version 4, one that PUBLIC may read is moved to a closed schema. Its past is then refused, but can be read again after its DROP. Raising the version does not change that.
- **Cause.** Below version 5 the timeline keeps the last schema only of tables. Without one, `was_moved_out_of_reach` takes a relation not to have moved.
- **Tried.** Keeping every dropped relation's schema. That begins at version 5, since coordinators of two builds must reach the same state.
- **Left to try.** Refuse the past of a dropped materialized view whose last schema is unknown to all but its owner. That needs no new state, but refuses those that never moved too.
- **Test.** `past/a-materialized-view-dropped-from-a-closed-schema-below-version-5-can-be-read.py`, an expected failure.
