# A routine computes rows that it never reads

This is open.

- **How it shows.** A `FOR` loop over `nextval` that is left by `EXIT` moves the sequence for every row, and so does a `RETURNING ... INTO` that fails for having too many.
  `SELECT INTO` can fail for a row after the first, where PostgreSQL has stopped: in its WHERE, or over a table, a join or a sorted subquery.
- **Cause.** A loop's query is run to its end before the body begins, so that the body can run statements of its own. `SELECT INTO` stops reading, but a whole batch has been computed by then. A statement that writes is always run to its end.
- **What was tried.** A limit [mends `SELECT INTO` over a series or a VALUES list, and beside a WITH query that writes](select-into-computes-rows-after-the-first.md). It did not mend a WHERE that fails, which is tested for a whole batch beneath the limit.
  It was not put over tables: that would change the plan of nearly every such query, and their first row need not be PostgreSQL's.
  No limit can serve a loop, whose count is not known beforehand. It would need a query that is suspended after each row, which was not built.
- **Test.** The reproduction, which is expected to fail.
