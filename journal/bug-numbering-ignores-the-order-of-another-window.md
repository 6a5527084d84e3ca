# Numbering ignores the order of another window (open)

**Shows.** `row_number() OVER ()` ignores an order that comes only from another window's ORDER BY, in its own query or in a large subquery.

**Likely cause.** `RowOrders` (crates/plan/src/order.rs) passes an order through a window, but does not count the window's own sort as one.

**History.** The build before the recent fixes was wrong here too. A small subquery comes out right, and a large one does not. No fix has been tried.

**Test.** `wrong/numbering-ignores-the-order-of-another-window.sql`, an expected failure.
