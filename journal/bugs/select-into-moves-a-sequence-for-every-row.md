# SELECT INTO moved a sequence for every row

- **How it showed.** `SELECT setval('s', id) INTO n FROM t ORDER BY id DESC` left the sequence at the least id, and PostgreSQL at the greatest. `nextval` skipped a value for each further row.
  So it was in the last query of a SQL function that is not inlined.
- **Cause.** The interpreter stopped reading after the first row, or the second, but the plan did not know, and had computed whole batches by then.
- **Fix.** A query of many rows that moves a sequence is put under a limit of as many rows as will be read. Other queries keep their plans.
- **Test.** The reproduction.
- **Cost.** Such a query draws as it would under a LIMIT, [with what remains of that](calls-are-made-beyond-a-limit-over-joined-rows.md).
