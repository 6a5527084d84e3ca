# A filter passed a sequence beside a window

- **Seen:** A subquery has `nextval('s')` and `rank() OVER (ORDER BY id)` in its list, and the outer query says `WHERE id = 10`. That row got 1, and one value was drawn. PostgreSQL gives it 10, and draws for every row.
  220bd883 did the same, unless the condition had a subquery. No value was given twice.
- **Cause:** A condition sank through the select list, and stopped at the window. PostgreSQL takes one into such a query only if it reads just the keys of every partition, or bounds a rank or a count.
- **Fix:** The binder marks the windows of a list that makes calls. `calls_beside_windows.rs` says which conditions must wait. If one must, the list gets a fence, and the others are put beneath it.
  A fence from the binder would have stopped those too.
- **Test:** `calls_beside_windows.sql` and `regressions/a-filter-passes-a-sequence-beside-a-window.sql`.
- **Cost:** Such a statement makes its calls for every row, as in PostgreSQL. Others keep their plans.
- **Later:** [The rows past a bound](a-sequence-beside-a-window-skips-the-rows-past-a-bound.md) are mended too. [Conditions that come from a join](a-sequence-beside-a-window-skips-rows-that-a-rank-or-a-join-drops.md) are open.
