# A union of a sorted and an endless query hangs

**How it showed.** `(SELECT ... ORDER BY k) UNION ALL SELECT n FROM endless LIMIT 8` never ended once written orders were kept. An independent review found it.

**Cause.** The limit sorts the whole union.

**Fix.** Each input that has a recursion is filtered and limited first. A volatile WHERE between the union and the limit still keeps it from ending.

**Test.** `scripts/written_order.sql`.
