# The draws of one row followed the order of their reader

- **Seen:** `SELECT c, n FROM (SELECT nextval('s') AS n, currval('s') AS c FROM one LIMIT 1) q` gave a `c` that was one less than `n`. So it did if nothing read `n`. Two calls of `nextval` swapped their values.
- **Cause:** A projection computes its outputs in their order. That was the order in which its reader asked for them, with the unread calls last.
- **Fix:** `finish.rs` has it output its calls as they were written, and puts them into the reader's order above. No format changes.
- **Test:** `regressions/draws-of-one-row-follow-the-order-of-their-reader.sql`.
- **Cost:** Such a plan has one more projection, which computes nothing.
