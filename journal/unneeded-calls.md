# Calls that no row needs

**Problem.** A call with constant arguments is made before its statement, since only the session can run its queries. Its error waits for a row, but its time and its notices did not. A CASE that kept a loop finite did not keep the query from hanging.

| Option | Outcome |
| --- | --- |
| Call it for each row | Not built. Only some bodies can run there, and the rows would be gathered on the coordinator. |
| Always run the query first, with a failure in the call's place | Not built. Every query with such a call would run twice, and one under a LIMIT would read its whole table. |
| Try the call first, and run the query in that way only if the call reports or takes a second | Chosen. Any other statement runs as before. |

The time decides only how the answer is reached, and not what it is. A call is given up between its steps, or within a statement if its body only reads.

**Left.** The first run must compute the same rows as the second. So the call is still made if a volatile expression, an interpreted function, a LIMIT, a recursion or a system view lies beneath it or in the same list, if it is in RETURNING, if it returns a set, if the query fails anyway, or if the statement also has a call that may write.
