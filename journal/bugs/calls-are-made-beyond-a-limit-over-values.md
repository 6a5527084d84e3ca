# Calls were made beyond a limit over VALUES

- **Seen:** `VALUES (nextval('s')), (nextval('s')) LIMIT 1` drew twice. PostgreSQL draws once.
- **Cause:** The executor computed a list whole, as soon as it was opened.
- **Fix:** `calls_on_demand.rs` cuts such a list to the rows that can be asked of it. Where a filter hides how many those are, the executor's limit has it computed one row at a time.
- **Test:** `regressions/calls-are-made-beyond-a-limit-over-values.sql`.
- **Cost:** A list that makes calls beneath a limit gives batches of one row. Other lists, as of an INSERT, are as they were.
- **What it broke:** `1 / 0` in a row that the limit spares was no longer raised. PostgreSQL raises it while it plans. So does `constant_errors.rs` now, for a list that makes calls, unless a join or a subquery lies above it.
  An independent review found that this also raised `1 / 0` in a branch on the list's column, in a subquery that a NULL operand spares. It no longer does.
- **Still open:** Other errors of a constant in such a row, as an overflow, are not raised. A list is not cut if only its later rows use an outer value, nor if a join or a set lies between. Each branch of a UNION ALL draws as if it came first. See [what is left](calls-are-made-beyond-a-limit-over-joined-rows.md).
