# A window that nothing read reordered its rows

- **Seen:** An independent review read only `id` from a view that adds `rank() OVER (ORDER BY x)` to a view with `ORDER BY id DESC`. LIMIT, `string_agg` and a serial column took the rows by `x`.
  PostgreSQL and 220bd883 take them by `id`. Over a plain table the limit sorted every row for nothing, and over an endless recursion it never answered.
- **Cause:** A window's keys became [the order of its rows](written-order.md) before unused columns were dropped. PostgreSQL drops such a window first.
- **Fix:** `written_order/unread_windows.rs` drops it first too. As there, one stays in a WITH query that is stored and in a function that is called.
- **Test:** `unread_windows.sql`.
- **Cost:** One more walk of a plan that has a window.
- **Still open:** Every column of a UNION ALL, a SQL function or a WITH query with two readers counts as read, and so does one that an unused subquery reads. PostgreSQL keeps the window or drops it
  as it can merge those into their reader, which the plan here no longer shows. `wrong/order-of-an-unread-window-survives-a-union.sql` is an expected failure.
