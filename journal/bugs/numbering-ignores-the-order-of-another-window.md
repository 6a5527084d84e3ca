# Numbering ignores the order of another window

**How it showed.** `row_number() OVER ()` ignored an order that came only from another window's ORDER BY. So did LIMIT, `string_agg` and a serial column.

**Cause.** `RowOrders` did not count a window's own sort as an order. And the windows of one query were computed as they were written, not in PostgreSQL's order.

**Fix.** Such rows are `RowOrder::Windowed`, which [every reader](../written-order.md) but the client keeps, PL/pgSQL included. The binder sorts a query's windows as PostgreSQL does.

**Cost.** A limit above a window is now a top-N, and its rows draw from a sequence on one segment.

**Test.** `regressions/numbering-ignores-the-order-of-another-window.sql`, `scripts/order_of_joins_and_windows.sql`.
