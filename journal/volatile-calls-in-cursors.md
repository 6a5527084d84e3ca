# Volatile calls in cursors

**Problem.** A volatile function in a cursor read its tables on the cursor's view, so it missed what the transaction wrote between fetches. A loop that fetched each order with the credit left spent 180 of 100.

| Option | Outcome |
| --- | --- |
| Refuse a fetch once the transaction has written a table that the function reads | Built and withdrawn. Functions are volatile by default, so it refused a loop that reads `balance(id)` for each account and posts interest to that account alone, which was right. |
| Run the whole query again | Not built. Rows without an order cannot be resumed. |
| Make every such call at its fetch | Not built. A loop that writes other tables would pay a query for each row, in place of one join. |
| Compute ahead, and compute again at the fetch only after such a write | Chosen. |

The query gives the inputs of those outputs as hidden columns: the columns, variables, aggregates, subqueries and stable calls in them. A fetch puts its rows' inputs in a VALUES list, and selects the outputs from that.
As in PostgreSQL, a loop over a query in a function takes ten rows and then fifty at a time, and all that are left are computed at once when the transaction ends.
Between writes, a fetch computes ever more rows ahead, so one write does not cost a query for each later row.

**Left.** These still go by the cursor's view:

- a call in WHERE, a subquery, a view, a set operation or a query without FROM;
- an output that has a CASE or the like and also a subquery or a stable call, that has a set-returning call or uses a sequence, or that stands between two `*`;
- an output that differs from a key of ORDER BY, GROUP BY or a window only in qualifiers or casts, or has an input that is a whole row or whose collation is in doubt;
- all outputs, once the transaction has defined or altered a function that they call, or renamed something that it names;
- other sessions' commits, until the transaction has written those tables itself.

A COMMIT that must compute a stale held cursor's outputs again took 6 s for 100,000 rows, in one run of a test build on a busy machine. It had taken 0.1 s, with stale values.
