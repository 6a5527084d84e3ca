# SELECT INTO computed rows after the first

- **How it showed.** `SELECT 6 / (3 - i) INTO n FROM generate_series(1, 5) i` failed for the third row, where PostgreSQL has stopped at the first. Beside a WITH query that writes, `SELECT nextval('s') INTO n` drew for every row.
- **Cause.** The query was put under a limit only [if it moved a sequence](select-into-moves-a-sequence-for-every-row.md) and wrote nothing.
- **Fix.** It also is if it computes something that can fail from nothing but a series or a VALUES list. Beside writes, the limit goes into the body of the WITH, so the writes still run to their end.
- **What failed.** A first version hid the failure of a constant, as in `CASE WHEN i > 2 THEN 1 / 0 END`, which PostgreSQL raises as it plans. A query that may have such a constant gets no limit.
- **Test.** The reproduction.
- **Cost.** Such queries have the plan that a written LIMIT would give. [Others still compute too much](a-routine-computes-rows-that-it-never-reads.md).
