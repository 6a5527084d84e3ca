# A random offset picked the same row for every outer row

Found by an independent test of queries. `OFFSET floor(random() * n) LIMIT 1` drew one row for all outer rows.

- **Cause.** A count that reads no column was computed while binding, even if it was volatile. One that reads a column was computed anew for each row that it was compared with.
- **Fix.** Such a count becomes a subquery that mentions the same outer columns as its query, so it is computed once for each run. That mends subqueries, LATERAL, and SQL functions whose query reads an argument that varies.
- **Still open.** One call of a function with constant arguments, or none, stands for all rows, and so does one count in a PL/pgSQL function. The count is also computed once if only a query around the limited one mentions the outer row, and so is a frame's bound. Leaving the count in a function's plan has the call refused, even for one row, whose answer is right.
- **Test.** `volatile_counts.sql`. The reproduction of this name shows what is open.
- **Cost.** Such a query numbers its rows for each outer row, and not once for all that have equal values.
