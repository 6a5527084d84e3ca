# Refresh runs built in functions and system views as the refresher

- **Seen:** A superuser's REFRESH ran another role's query with the superuser's rights, and kept its settings.
- **Cause:** Only tables and users' functions were guarded. Everything else asked the session who it was.
- **Fix:** REFRESH locks the view, and the session then binds and runs the rest in a frame of the owner, whose settings are all undone. CREATE MATERIALIZED VIEW has such a frame too. As in PostgreSQL, it may make no temporary table, prepared statement or held cursor. The refusal of views that call functions is gone.
- **Test:** The reproduction of this name, and `scripts/whose_code_runs.sql`.
- **Cost:** One more snapshot and binding for each of those statements.
