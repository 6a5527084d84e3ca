# Suspicions about answers that showed no bug

Each was tried on three hosts, beside PostgreSQL 15.

- **VACUUM in a query string of several statements** is accepted, where PostgreSQL gives 25001. It commits nothing halfway. After a write or a definition it gives 25001, and a later error undoes both a SET before it and an INSERT after it. It stays accepted, since scripts may rely on that.
- **`TRY_CAST('1.5' AS int)`** is NULL, where DuckDB gives 2. It is documented as NULL where the value cannot be cast, and that cast gives 22P02 here and in PostgreSQL. `TRY_CAST(1.5 AS int)` is 2.
- **`-0` under `pg_dump --inserts`** comes back as 0, in PostgreSQL too. The tool writes it without quotes, which makes it the integer 0.
