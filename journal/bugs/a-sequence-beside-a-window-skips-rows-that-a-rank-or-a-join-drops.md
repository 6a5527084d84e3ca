# A sequence skips the rows that a rank or a join drops (open)

**Shows.** Rows get lower values than in PostgreSQL. No value is given twice. [A plain filter](a-filter-passes-a-sequence-beside-a-window.md) and [most bounds on a rank](a-sequence-beside-a-window-skips-the-rows-past-a-bound.md) are mended.

- A condition is carried across a join, or out of an IN subquery, and sinks beneath the calls. PostgreSQL carries only an equality with a constant, and that waits for windows as a written one does.
- Past a bound on a rank, PostgreSQL draws for whatever the window has read ahead. That is followed for peers and for whole partitions, but not for `lead`, a frame with an offset, or keys that are drawn themselves.
  The count also differs if the list has a set, or the bound is a subquery that can both fail and vary.
- In a correlated LATERAL query the dropped rows draw nothing, and the outer rows take turns: two of them get 1, 3 and 2, 4, where PostgreSQL gives 1, 2 and 21, 22. No mend was tried.
- A WHERE on a volatile subquery of the list is tested before the list's `nextval`, if the list is sorted or has a plain output that is read, or the subquery does not draw from a sequence itself. [The other forms](draws-of-a-list-skip-the-rows-that-a-test-of-its-subquery-drops.md) are mended.

**What depends on PostgreSQL's plan.** The range: with hash joins, merge joins and `enable_material` off, it runs the inner query again for each row of `t`, and gives the second row another value.
By default, and in the other statements of the test under ten sets of planner settings, it has one answer.

**Cause.** `rewrite/pushdown.rs` derives its conditions after the fences have been placed.

**Tried, and undone.** Deriving no condition that would pass calls, unless PostgreSQL would take it there too. Of 750 generated joins that mended 334.
But a join whose other side turned out empty then drew for every row, where PostgreSQL draws for none, and where the derived condition had spared them all.
Leaving outer joins alone did not help: of 400 further joins, 114 were mended and 30 went from right to wrong in that way.

**Not tried.** Keeping the rows up to the last one that meets the derived condition. That would give the right values and spare an empty join its calls, but leave the sequence short of PostgreSQL's.
It needs a window that pushdown cannot make.

**Test.** `queries/a-sequence-beside-a-window-skips-rows-that-a-rank-or-a-join-drops.sql`, an expected failure.
