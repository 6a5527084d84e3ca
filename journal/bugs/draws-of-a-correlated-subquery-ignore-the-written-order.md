# A correlated subquery drew out of the written order

**How it showed:** Each row of a sorted subquery got a number of its own from `(SELECT nextval(...) ...)`, but not in their order.

**Cause:** The subquery is computed for a domain, which is grouped and joined. An ORDER BY inside it was dropped too.

**Fix:** The outer rows are numbered in their order, and that *turn* is a column of the domain. Beneath each node that calls, the rows are sorted by it and then by the
subquery's own order (`decorrelate/turns.rs`). Under a LIMIT only the rows that pass are numbered; numbering them first was tried, and never ended on an endless series.

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** A second numbering of the outer rows, and a sort beneath each call, which is then made on one site. A LATERAL item with such a call is no longer flattened if its left side is sorted.

Two calls in one row are still not adjacent, as anywhere else. The argument of a window function is computed beneath it, in its order, and a left join whose condition calls becomes a LATERAL item,
[also among other joins](draws-of-an-outer-join-among-other-joins-ignore-the-written-order.md). A FULL JOIN that draws goes by numbered pairs.
