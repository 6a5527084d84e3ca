# An INSERT that calls a function in each row of VALUES takes minutes (open)

- **Found by** an independent test of clients.
- **How it shows.** 1,000 rows that each call a PL/pgSQL function take 10 s, and the time grows with their square. PostgreSQL takes 0.01 s.
- **Cause.** `resolve_locking` makes one call, and then binds the whole statement again. Each binding also searches the answered calls for each call.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Collect all calls whose arguments are known in one binding, and make them in order. Bind again only after one that may change a setting or a definition.
- **Test.** `queries/an-insert-that-calls-a-function-in-each-row-of-values-takes-minutes.py`, an expected failure.
