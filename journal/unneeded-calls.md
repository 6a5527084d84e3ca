# Calls that no row needs

**Problem.** A call with constant arguments is made before its statement, since only the session can run its queries. Its error waits for a row, but its time and its notices did not. A CASE that kept a loop finite did not keep the query from hanging.

| Option | Outcome |
| --- | --- |
| Call it for each row | Not built. Only some bodies can run there, and the rows would be gathered on the coordinator. |
| Always run the query first, with a failure in the call's place | Not built. Every query with such a call would run twice, and one under a LIMIT would read its whole table. |
| Try the call first, and run the query in that way only if the call reports or takes a second | Chosen. Any other statement runs as before. |

The time decides only how the answer is reached, and not what it is. A call is given up between its steps, or within a statement if its body only reads.

**Bounds.** At first nothing bounded these first runs, or probes. Twenty needed calls with notices took 4.6 s instead of 0.3 s, since each probe finds one and the later ones are then made again. A probe beneath a LIMIT read every row.

| Option | Outcome |
| --- | --- |
| Keep the later calls' results, by function and arguments | Not built. There would still be a probe for each call. |
| Never probe beneath a LIMIT or for a cursor | Not built. An endless call that no row needs would hang there again. |
| Stop once four calls were needed, and limit the time of a probe that may compute more than its statement | Chosen. Such a probe takes turns with a call that was given up, for 1 s, 4 s, 16 s and so on. If only notices are at stake it has 0.2 s, and within a routine, which may loop, it is left out. |

**Left.** Past those bounds every call is made. Beside or above a volatile expression, a LIMIT, a recursion or a system view, two runs may differ. A slow call that the first did not need is then left to the plan, which answers or refuses. An effect in the same select list is left out of the probe. The call is still made above an effect, beside or above an interpreted function, if it is in RETURNING, if it returns a set, if the query fails anyway, or if the statement also has a call that may write.
