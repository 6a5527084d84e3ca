# The second side of a join loses its written order (open)

**Shows.** `lookup JOIN sorted_view` loses the view's order, although `sorted_view JOIN lookup` keeps it. PostgreSQL hashes the small table and keeps it in both.

**Cause.** `RowOrders` (crates/plan/src/order.rs) passes on only the order of a join's first side.

**History.** The build before the recent fixes was wrong here too. PostgreSQL's order depends on which side it hashes, so keeping only the first side's was a choice. No fix has been tried.

**Test.** `wrong/second-side-of-a-join-loses-its-written-order.sql`, an expected failure.
