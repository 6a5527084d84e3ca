# The second side of a join loses its written order

**How it showed.** `lookup JOIN sorted_view` lost the view's order, although `sorted_view JOIN lookup` kept it. So did `sorted_view RIGHT JOIN lookup` and a full join.

**Cause.** `RowOrders` passed on only the order of a join's first side.

**Fix.** If only the second side is sorted, the join has its order. Rows that have no partner on the sorted side come last, as from PostgreSQL's hash join.
A first side that is plainly endless is not sorted for that.

**Cost.** A limit or the client that reads such a join now sorts it, even if the sorted side is the small one, which PostgreSQL would have hashed.

**Test.** `wrong/second-side-of-a-join-loses-its-written-order.sql`, `scripts/order_of_joins_and_windows.sql`.
