# A query that never ends stops small commits (open)

- **Found by** staging a limit that docs/undo.md admits.
- **How it shows.** Beside a query that sleeps, small commits fill a segment with files that only it can see. On segments of 64 MiB that took some 400 commits, and writers then waited for memory until their timeouts.
- **Cause.** The pin of a running statement, or of a cursor's query, is never released.
- **Tried.** Nothing was built. Moving the horizon past such pins was ruled out by reading: a pin does not say whose it is, and the cluster's own work holds some.
- **Left to try.** Have a copy report that it is nearly full, as it reports that it is crowded, and have each coordinator then cancel its clients' oldest queries. Being crowded is too early, since a long dump would fail where today it ends.
- **Test.** The reproduction of this name, an expected failure.
