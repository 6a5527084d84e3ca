# Calls were made beyond a limit that sorts as a window does

- **Seen:** A view has `nextval('s')` and `row_number() OVER (ORDER BY id)`. `WHERE r < 2.5 ORDER BY id LIMIT 2` drew for all its rows, and PostgreSQL for two. Release 0.2.1 made that form worse, by [testing a cast rank after the calls](bug-a-sequence-beside-a-window-skips-the-rows-past-a-bound.md).
- **Cause:** PostgreSQL does not sort again what a window has sorted. `calls_on_demand.rs` knew that only of an ORDER BY, and not through a fence.
- **Fix:** It knows both. No format changes.
- **Test:** `wrong/calls-are-made-beyond-a-limit-that-sorts-as-a-window-does.sql`.
- **Cost:** With a condition, one more window counts the rows that meet it.
