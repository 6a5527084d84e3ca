# LOCK TABLE and DECLARE were refused in a query string

- **Seen:** By an independent review. `LOCK t; DELETE FROM t; INSERT ...`, sent as one string without BEGIN, gave 25P01. So did DECLARE and FETCH. PostgreSQL runs them, since the string is one transaction.
- **Cause:** Both asked for a transaction that BEGIN had begun.
- **Fix:** A string of several statements will do. A CLUSTER that follows in it no longer commits early, which would free the lock or close the cursor, and leaves its sorting to the background. SAVEPOINT is still refused, and so are VACUUM and DISCARD ALL after them, as in PostgreSQL.
- **Test:** `promise/lock-and-declare-are-refused-in-a-query-string.py`.
- **Cost:** None.
