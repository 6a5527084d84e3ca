# Rows that nobody reads

A query runs ahead of its reader. So `FETCH 1` from a cursor over `SELECT pg_terminate_backend(pid) ...` ended five sessions where
PostgreSQL ends one. A `SELECT INTO` failed for its third row, and a handler could turn that needless error into a wrong answer.

| Option | Verdict |
| --- | --- |
| Refuse every effect under a reader that may stop | Query tools send each statement with a row limit, so this would refuse an everyday way to end sessions. Not built. |
| Put a LIMIT on the plan | It was in use for `SELECT INTO` over a series. It cannot serve a cursor or a loop, whose count is not known, and does nothing for a WHERE. It stays only to spare a sequence. |
| Pace the executor by the reader | `setval` runs on the segments, so every motion would need credit by the row, and an idle cursor would hold its admission. Not built. |
| **Split the plan** | Chosen. It needs nothing of the planner or the executor, and no new form on the wire. |

The projections and filters at the top of the bound plan become a second query, over a VALUES list of the rows that a read takes
(`crates/dispatch/src/on_demand.rs`). The binder already puts a select list's effects above its sort and its limit, so they are in that part.
An effect beneath an aggregate or a sort needs no pacing, since the first row needs all of it. One beneath a join or a union is refused.

A query with an effect pays one small query on the coordinator for each read. Any other query runs as it did, and pays nothing unless it fails.
Then it is run again in two parts, and a stretch of rows that fails is halved until the bad row stands alone.

Rows with an order, such as those of a sorted subquery or a series, are searched as far as the reader reads. If some have been sent, the second run leaves out as many,
and checks by a digest that they are the same: ties may fall differently. Keeping that digest, and the snapshot, is what such a query pays even if it does not fail.
A plain `SELECT ... ORDER BY` does not pay, since its select list is beneath its sort.

Among rows without an order, the bad row may as well be the next one. So the search ends after 100,000 rows, and is not made once a row has been sent.
Without that bound, a bad value deep in a large table would bring the whole table to the coordinator only to report the same error.
Turning every such error into 0A000 was rejected: a driver with a fetch size reads all the rows, and must get the true error.

The first version did not look beneath a limit of no count, taking it for a barrier. The binder puts one above the calls of `ORDER BY ... LIMIT`, so such a loop was refused.
