# A cursor that calls a function dies of an old timeout

- **Seen:** By an independent review. A FETCH failed at once with 57014 when the `statement_timeout` of its DECLARE had passed, if the query called a PL/pgSQL function for each row.
- **Cause:** Such calls looked at the guard of the statement that had begun their query. So the cancel of any later statement could end them too.
- **Fix:** In a query's tasks they stop only when the query is dropped. A FETCH that fails now drops its cursor's query, which could otherwise run until the transaction ended.
- **Test:** The reproduction of this name.
- **Cost:** None.
