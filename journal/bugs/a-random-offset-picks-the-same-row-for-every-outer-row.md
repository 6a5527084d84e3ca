# A random offset picked the same row for every outer row

Found by an independent test of queries. `OFFSET floor(random() * n) LIMIT 1` drew one row for all outer rows.

- **Cause.** A count that reads no column was computed while binding, even if it was volatile. One that reads a column was computed anew for each row that it was compared with.
- **Fix.** Such a count becomes a subquery that mentions the same outer columns as its query, so it is computed once for each run. That mends subqueries, LATERAL, and SQL functions whose query reads an argument that varies.
- **In functions.** Within a volatile function the count also mentions a column that stands for the calling row, whatever the arguments are. One call no longer stands for all rows if binding its body has computed something volatile.
- **Refused.** The count was still computed once if only a query around the limited one mentioned the outer row, and so was a frame's bound. The first now gives 0A000, and so does any volatile bound.
  To mention an outer row in every count would have drawn anew in subqueries that PostgreSQL runs once.
- **Test.** `volatile_counts.sql`, `volatile_counts_in_functions.sql` and the reproduction of this name.
- **Cost.** Such a query numbers its rows for each outer row, and not once for all that have equal values. A function that cannot be compiled is refused for each row, as it is for any other volatile query.
