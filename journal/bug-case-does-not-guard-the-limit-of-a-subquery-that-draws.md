# CASE does not guard the limit of a subquery that draws (open)

**Shows.** `CASE WHEN id > 100 THEN (SELECT n FROM (draws) d LIMIT (SELECT two rows)) ELSE 0 END` fails with 21000, though no row takes the branch. Without the draw it is right.

**Cause.** Probably that such a subquery is guarded only at its call, and the limit's count is computed apart from that.

**Still open.** An independent review found it, and no fix has been tried.

**Test.** `promise/case-does-not-guard-the-limit-of-a-subquery-that-draws.sql`, an expected failure.
