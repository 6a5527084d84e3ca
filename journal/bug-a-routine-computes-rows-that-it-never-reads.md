# A routine computes rows that it never reads

This is open.

- **How it shows.** A `FOR` loop over `nextval` that is left by `EXIT` moves the sequence for every row. `SELECT 6 / (3 - i) INTO n` fails for the third row, where PostgreSQL has stopped at the first.
  Beside a WITH query that writes, `SELECT INTO` draws for every row, and so does a `RETURNING ... INTO` that fails for having too many.
- **Cause.** A loop's query is run to its end before the body begins, so that the body can run statements of its own. `SELECT INTO` stops reading, but a whole batch has been computed by then. A statement that writes is always run to its end.
- **Why it is not mended.** A loop would need a query that is suspended after each row. `SELECT INTO` is put under a limit only [if it moves a sequence](bug-select-into-moves-a-sequence-for-every-row.md).
  Doing so for whatever can fail would change the plan of nearly every such query, and was not tried. A written `LIMIT 1` has that effect.
- **Test.** The reproduction, which is expected to fail.
