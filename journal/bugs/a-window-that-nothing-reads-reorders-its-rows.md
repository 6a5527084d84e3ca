# A window that nothing read reordered its rows

- **Seen:** An independent review read only `id` from a view that adds `rank() OVER (ORDER BY x)` to a view with `ORDER BY id DESC`. LIMIT, `string_agg` and a serial column took the rows by `x`.
  PostgreSQL and 220bd883 take them by `id`. Over a plain table the limit sorted every row for nothing, and over an endless recursion it never answered.
- **Cause:** A window's keys became [the order of its rows](../written-order.md) before unused columns were dropped. PostgreSQL drops such a window first.
- **Fix:** `written_order/unread_windows.rs` drops it first too. As there, one stays in a WITH query that is stored and in a function that is called.
  A second review found it kept through a UNION ALL, a STABLE SQL function, a computed limit and an unused subquery. The binder now marks the results of only those functions and set operations
  that PostgreSQL does not merge into their reader, such as a STRICT function or a union whose arms differ in type.
  A NOT MATERIALIZED query computes only what one of its readers uses, and a view keeps those words. A branch that a test of constant numbers or truth values rules out is no reader.
- **Test:** `unread_windows.sql` and `regressions/order-of-an-unread-window-survives-not-materialized.sql`.
- **Cost:** One more walk of a plan that has a window.
- **Later:** [A second reader, and tests of texts](order-of-a-window-survives-a-second-reader-or-a-test-of-texts.md), are mostly mended. [Some forms](order-of-a-window-reaches-a-reader-that-ignores-it.md) are open.
