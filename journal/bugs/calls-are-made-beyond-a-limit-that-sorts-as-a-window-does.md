# Calls were made beyond a limit that sorts as a window does

- **Seen:** A view has `nextval('s')` and `rank() OVER (ORDER BY id)`. `ORDER BY id LIMIT 2` drew for all its rows, and PostgreSQL for two.
- **Cause:** PostgreSQL does not sort again what a window has sorted. `calls_on_demand.rs` knew that only of an ORDER BY.
- **Fix:** It knows both. No format changes.
- **Tried, and undone:** Seeing the order through the fence that a condition such as `r < 2.5` gets. A WITH query has the same fence, and PostgreSQL does sort its rows again, so `calls_up_to_limits.sql` failed.
  That form is [still open](calls-are-made-beyond-a-limit-over-joined-rows.md).
- **Review:** An independent review found that the fix also spared the calls of a query around that of the window, where PostgreSQL sorts again and draws for all rows. Only a window in the same list as a call counts now.
- **Test:** `regressions/calls-are-made-beyond-a-limit-that-sorts-as-a-window-does.sql`.
- **Cost:** None.
