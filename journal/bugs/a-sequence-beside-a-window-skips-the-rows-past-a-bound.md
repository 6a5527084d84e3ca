# A sequence beside a window skipped the rows past a bound

- **Seen:** A view has `nextval('s')` and `rank() OVER (PARTITION BY k ORDER BY id)`, and its reader says `WHERE r = 1`. Three partitions got 1, 2 and 3. PostgreSQL gives 1, 4 and 7. No value was given twice.
- **Cause:** The bound was tested before the calls. In PostgreSQL the last window computes the select list, and tests the bound afterwards. So the first row that fails has drawn.
  With PARTITION BY, so has every row that the window had read ahead: with the usual frame, that row's peers and one more.
- **Fix:** `calls_beside_windows.rs` keeps just those rows beneath the calls, by one or two more windows on the same keys, and tests the written condition above them.
  All rows draw if another window that is read comes later, if a whole partition is read ahead, or if the test of a count can pass again after it has failed. A sort in between still spares the rows, as it does there.
  So do they if the rank is cast, as in `r < 2.5`. An independent review found that the first version looked through the cast, which PostgreSQL does not.
  Beneath a LIMIT, such a condition can then [make too many calls](calls-are-made-beyond-a-limit-over-joined-rows.md), as others above a window do.
- **Test:** `regressions/a-sequence-beside-a-window-skips-the-rows-past-a-bound.sql`.
- **Cost:** Such a statement now computes its windows over all rows, where a top-N dropped most of them early. A constant bound on `row_number` keeps its top-N if there are no partitions. The plan is also copied and pruned once, to learn which windows are read.
  Statements with no call beside a window are as they were.
- **Still open:** [Rows that are read further ahead, and conditions that come from a join](a-sequence-beside-a-window-skips-rows-that-a-rank-or-a-join-drops.md).
