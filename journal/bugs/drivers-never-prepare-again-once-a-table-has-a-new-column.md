# Drivers never prepared again once a table had a new column

- **Found by** an independent test of clients.
- **How it showed.** `SELECT *` failed with 0A000 for as long as an asyncpg or JDBC connection lived.
- **Cause.** Both know a stale statement by the name of PostgreSQL's routine in the error, and no such field was sent.
- **Fix.** That error carries it.
- **Tests.** The reproduction of this name, which runs asyncpg, and `staleStatements` in `sql/drivers/Jdbc.java`.
- **Cost.** None.
