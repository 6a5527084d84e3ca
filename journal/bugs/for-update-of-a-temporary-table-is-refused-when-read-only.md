# FOR UPDATE of a temporary table was refused in a read-only transaction

- **Seen:** By an independent review. It gave 25006, though such a transaction may change that table. Under REPEATABLE READ it gave 0A000.
- **Cause:** The transaction was asked whether it may lock rows, whichever tables they were in.
- **Fix:** It is not asked if the statement locks only the session's temporary tables, which nobody else can change.
- **Test:** `regressions/for-update-of-a-temporary-table-is-refused-when-read-only.sql`.
- **Cost:** None.
