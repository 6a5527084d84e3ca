# A test of a volatile subquery beside a sequence failed

- **Seen:** `SELECT * FROM (SELECT nextval('s') AS n, (SELECT currval('s')) AS c) q WHERE c > 1` failed with XX000, "decorrelation copies a call". So it did with `random()` in the subquery.
- **Cause:** The condition takes a copy of its subquery beneath the calls, unless the original is read too. The statement's own outputs did not count as read.
- **Fix:** They count (`conditions_before_calls.rs`). No format changes.
- **Test:** `regressions/a-test-of-a-volatile-subquery-beside-a-sequence-fails.sql`.
- **Cost:** The subquery is stored, unless it can fail. If a stored one refuses the row, the `nextval` is spared, where PostgreSQL draws. That is [still open](a-sequence-beside-a-window-skips-rows-that-a-rank-or-a-join-drops.md).
