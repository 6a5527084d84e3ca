# MATERIALIZED and EXCEPT did not keep a failing filter out

**How it showed:** A cast failed on a row that the query had left out.

**Cause:** Filters sank into both.

**Fix:** The binder puts an `OFFSET 0` above EXCEPT, and above a WITH query that is MATERIALIZED or has an effect.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** As in PostgreSQL, harmless filters do not sink into them either.
