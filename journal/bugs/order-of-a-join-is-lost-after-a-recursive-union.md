# The order of a join was lost after a recursive UNION

- **Seen:** `r, (SELECT ... ORDER BY id DESC) q WHERE n = 1 LIMIT 3` gave 1, 2, 3 for 100, 99, 98. One row of `r` is left, so no plan of PostgreSQL's loses that order. So it was for any other first side that was sorted or was cut for its limit.
- **Cause:** A recursion whose step drops no rows was taken for endless, and so could not be sorted. And a join whose first side had an order ignored that of its second.
- **Fix:** A UNION is finite if its step has only so many values, such as remainders or a table's (`plan/src/finite_recursion.rs`). One that nothing proves finite is [cut for its limit](../recursion-limits.md), and then comes first, as in a nested loop. If it cannot be cut it must end by itself, unless it plainly cannot. A sorted second side now breaks the ties of the first.
- **Test:** The reproduction, `order_after_recursion.sql`, and `queries/endless-recursion-stops-streaming-before-a-sorted-side.py`.
- **Cost:** A join of two sorted sides has more sort keys. A UNION that is endless, but neither counts nor plainly keeps growing, no longer streams to a cursor or through a volatile filter if it is joined with a sorted side that reads no table. With a table it never did.
- **What failed:** At first that held for `n * 2` too, and for any side of a full join, which no limit can cut. An independent review found that these had answered before. Such a full join again has no order. Nor is a remainder by more than a million taken for finite any more.
