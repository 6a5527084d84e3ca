# The second side of a join loses its written order

**How it showed.** `lookup JOIN sorted_view` lost the view's order, although `sorted_view JOIN lookup` kept it. So did `sorted_view RIGHT JOIN lookup` and a full join.

**Cause.** `RowOrders` passed on only the order of a join's first side.

**Fix.** If only the second side is sorted, the join has its order. Rows that have no partner on the sorted side come last, as from PostgreSQL's hash join.
A first side that is plainly endless is not sorted for that, and a stored recursion does not displace the sorted side.

**Cost.** A limit or the client that reads such a join now sorts it, even if the sorted side is the small one, which PostgreSQL would have hashed.
So the limit reads the whole join, and `calendar LEFT JOIN sorted` has its unmatched days last, where PostgreSQL often has the calendar's order.
The sides of a product are limited first, since `a, b, sorted LIMIT 5` would otherwise make all pairs. That is not done beneath a WHERE.

**Test.** `regressions/second-side-of-a-join-loses-its-written-order.sql`, `scripts/order_of_joins_and_windows.sql`.
