# The draws of a list skipped the rows that a test of its subquery drops

- **Seen:** A list has `nextval('s')` and a subquery that draws, and an outer WHERE tests that subquery. The dropped rows drew nothing from `s`, so the others got lower values than in PostgreSQL.
  So it was for a test of a `currval` to the left of such a subquery, [since that is computed beforehand](a-subquery-reads-currval-out-of-turn-in-a-list-of-one-row.md).
- **Cause:** A stand-in holds the condition above the list. Decorrelation removes it, and the condition then sank.
- **Fix:** The list gets a fence first, if it has calls of its own, and no plain output that is read (`decorrelate/volatile.rs`). No format changes.
- **What failed:** Fencing a list with a plain output too: `10 / id > 2` then no longer spared the calls, as it does in PostgreSQL.
  And giving a stand-in to each subquery that reads `currval` beside a draw. Beside an empty table or an unread branch of a union, up to 14 of 5,471 generated statements went from right to wrong. It was undone.
- **Test:** `regressions/draws-of-a-list-skip-the-rows-that-a-test-of-its-subquery-drops.sql`.
- **Cost:** The dropped rows draw, as in PostgreSQL. [A list that is sorted or has a plain output](a-sequence-beside-a-window-skips-rows-that-a-rank-or-a-join-drops.md) is still open.
