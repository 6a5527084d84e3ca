# Suspicions about PL/pgSQL, looked at again

- A handler that catches the cast of its RETURN value, a cursor that survives its block's rollback, and COMMIT in a loop over an UPDATE were real, and are
  [mended](plpgsql-goes-on-where-postgresql-fails.md). `plpgsql_subtransactions.sql` stages all three, and agrees with PostgreSQL.
- `fresh_id` in the evaluator cannot be reached. The evaluator binds only queries, and the one query that makes storage is `gp_truncate_error_log`. That is
  [refused there](truncating-an-error-log-fails-in-plpgsql.md) before anything is looked up, whatever the number of segments. Every other caller binds a definition.
