# A window that nothing read reordered its rows

- **Seen:** An independent review read only `id` from a view that adds `rank() OVER (ORDER BY x)` to a view with `ORDER BY id DESC`. LIMIT, `string_agg` and a serial column took the rows by `x`.
  PostgreSQL and 220bd883 take them by `id`. Over a plain table the limit sorted every row for nothing, and over an endless recursion it never answered.
- **Cause:** A window's keys became [the order of its rows](written-order.md) before unused columns were dropped. PostgreSQL drops such a window first.
- **Fix:** `written_order/unread_windows.rs` drops it first too. As there, one stays in a WITH query that is stored and in a function that is called.
- **Test:** `unread_windows.sql`.
- **Cost:** One more walk of a plan that has a window. Every column of a UNION ALL still counts as read, and so does every result of a SQL function that PostgreSQL would inline.
