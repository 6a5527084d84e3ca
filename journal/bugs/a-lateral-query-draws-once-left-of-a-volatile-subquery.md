# A LATERAL query drew once to the left of a volatile subquery

- **Seen:** By an independent review. In `t, LATERAL (SELECT nextval('s'), (SELECT random()), t.id) d`, all rows of `t` got the same value. 220bd883 gave each its own.
  So it was with any call that the binder makes beforehand: the operand of a CASE or an IN, or the argument of a SQL function, in the select list or in WHERE.
- **Cause:** Such a call is in a node of its own, which uses no outer column. `draw_once` took it for an uncorrelated item of FROM, and stored it.
  An exact plan could also postpone the subquery that had the list's only outer column, which left the call uncorrelated.
- **Fix:** The binder notes the calls that it takes out of a correlated list or condition. They are not stored, and a list that loses a subquery to a later join or to its own limit keeps its outer columns. No format changes.
- **Test:** `regressions/a-lateral-query-draws-once-left-of-a-volatile-subquery.sql`.
- **Cost:** These calls are made for each outer row.
- **What it broke:** At first no subquery was postponed out of such a list, so one [could fail for a dropped row](a-lateral-subquery-beside-a-call-fails-for-a-dropped-row.md). And where PostgreSQL draws beneath a join, these calls were then [made above it](a-lateral-condition-draws-for-each-pair-of-rows.md), as a plain `nextval` was. Most no longer are.
  An independent review found both. The first is mended. The fix stays, since one value for all rows was worse than the second.
- **Not changed:** A correlated EXISTS with such a `nextval` can still be refused with 0A000, as in 220bd883.
