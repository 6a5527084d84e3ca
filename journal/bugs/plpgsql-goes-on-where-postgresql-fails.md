# PL/pgSQL goes on where PostgreSQL fails

- **Seen:** A function's handler caught the failed cast of its RETURN value, a cursor survived its block's rollback, and COMMIT was allowed in a loop over an UPDATE.
- **Cause:** The interpreter had none of these rules.
- **Fix:** The cast's error is raised once the blocks have ended, a rollback closes the cursors opened inside it, and such a COMMIT gives 55000. So does one in a procedure that the loop calls, or in a loop over a SELECT with a write in its WITH.
- **Test:** `scripts/plpgsql_subtransactions.sql`.
- **Cost:** None.
