# A filter passed a sequence behind OFFSET 0

- **Seen:** `(SELECT id, nextval('s') FROM t ORDER BY id OFFSET 0) q WHERE id = 10` gave that row 1. PostgreSQL and 220bd883 give it 10.
- **Cause:** Calls are made last, above the sort and its fence. They got a fence of their own only with a LIMIT, or an OFFSET that skips rows.
- **Fix:** They get one with any OFFSET.
- **Test:** `regressions/a-filter-passes-a-sequence-behind-offset-0.sql`.
- **Cost:** None.
