# An OFFSET of a subquery drew nothing for the rows that it skips

**How it showed:** Under `OFFSET (subquery)` a page was numbered from 1. So it was with a constant OFFSET beside `LIMIT (subquery)` or WITH TIES.

**Cause:** Such a limit is a filter on row numbers, and the calls came after all of it.

**Fix:** The filter keeps the skipped rows, with a column that marks them. They are dropped after the calls (`Skipped` in `sql/src/query/ordering.rs`).

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** None.
