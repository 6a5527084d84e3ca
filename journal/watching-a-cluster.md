# Watching a cluster

**The problem.** Three hundred analysts need to see what is queued and running, and an operator needs to see 384 copies. Neither may cost the close
anything, wake an idle cluster, or hang on a dead segment, which is just when somebody looks. [operating.md](../docs/operating.md) says what was built.

Figures are from release builds, on one machine of 32 threads that other work kept at a load of 80 or more. So they are counts and processor time where
possible. Only the chosen options were built; the case against the others is reasoned.

## Ask, and do not push

Segments could add their jobs to each heartbeat. That is 384 longer messages twice a second whether or not anyone looks, on the path that decides
failovers. Instead a view calls the segments, and waits a second at most. A query pays for one record on the coordinator and one map entry on each site.

| Measured | |
| --- | --- |
| Samples in the new bookkeeping and logging, during the close at 10 million rows (`perf record` around `bench/benchmarks/close.py`) | 33 of the program's 36,053, not counting what was inlined or their allocations |
| One refresh of the console at 48 x 4, idle: login and four queries | 34 ms (median of 100), about 26 ms of the leader's processor, 136 kB |
| The same while several queries kept all 192 segments busy | 0.5 to 0.8 s |
| One scrape of `/metrics` at 48 x 4, idle | 26 to 48 ms, 227 kB |

The close was not timed before and after: the machine was too noisy to show a tenth of a percent.

**The last reports come too late.** A streamed query ends with its last row, and the segments' reports are just behind that, so the slowest segment, the one that
matters, is the one missing from its record. Waiting for them would slow every query. A task waits in the background instead, but not for long, since
until it gives up a segment that is still at work under a LIMIT is not cancelled. Waiting a twentieth of the query's time, 210 of 257 records sampled during one close were
complete; waiting a fifth, 250 of 282 in another, under other load. `segments_heard` owns up to the rest.

**Progress** was first counted as workers took morsels. At 192 segments each had one morsel, so six queries of different ages all showed 62 or 63%. It is now counted by blocks.

## The console is a client

The obvious design checks passwords inside the coordinator and gives out cookies. But a standby has no sessions, so it would have had to proxy HTTP, and a cookie
needs an expiry, a defence against other sites, and revoking when the password changes. The console logs in over the SQL port for each request instead.
That costs a SCRAM exchange every two seconds for each open page, on a thread of its own, and there is nothing to revoke. A page on a standby carries on through a failover.
The price is that a reload logs you out, and that a role at its connection limit cannot use the console.

Metrics are queries of the same views, written out as text. A client library would have meant a second set of counters, and a second check of privileges.

## `pg_cancel_backend` over a column

The binder computed a select list before ORDER BY and LIMIT, which is harmless for pure functions. For this one,
`SELECT pg_cancel_backend(pid) ... ORDER BY query_start LIMIT 1` would have cancelled everybody. The planner had the opposite fault: under `count(*)` it pruned the
call, and cancelled nobody. An expression that has an effect is now computed after LIMIT, as in PostgreSQL, and never pruned.

## Failover history

A table would need every segment up in order to say that one is down. So the history is worked out as the coordinators apply their log, and kept in its
snapshots. An entry gained only its proposer and a time, and the state machine that the simulation checks is unchanged. It therefore says what changed, and not why.

## An operator must be able to get a word in

`pg_cancel_backend` is itself a query, so it needs a session thread and one of the coordinator's four workers. A review found two ways
for a role without grants to take all of either. The times are from a machine with a load of about 200.

- **Planning.** 24 statements, each a sum of 400 `length(repeat('x', 16000000))`, held the eight session threads while their constants
  were computed. An operator's query had no answer after 38 s. Statements with over 32 calls are now planned four at a time, off those
  threads, and that query answers at once. Doing so for every statement was not tried: it would cost each short query a change of thread.
- **One long batch.** Four cancelled queries went on computing their one row, and a `count(*)` timed out behind them after 30 s. An
  expression now looks, before each function, whether its query is still wanted.

Still open: the binder computes a `LIMIT` and a few other constants in place, and twelve such statements held up a `SELECT 1` for 4.3 s.

## Finer points of the views

- `gp_stat_queries` shows a query as `planning`, `queued`, `running`, `finished`, `failed` or `cancelled`. One that waits for a row's lock is `running`.
- A stage is `pending`, `running`, `finished` or `aborted`, and is listed if it holds one of the first 256 nodes.
  It shows its `sites`, and how many have finished. A site reports only when it has finished all of its stages.
- In `pg_stat_progress_copy`, a Parquet file's bytes count when a segment has read its whole share.
- `query_id` is not PostgreSQL's hash of the text, and no statement without a plan has one.
  `progress` is the rows that scans have read, weighed by what the planner expects.
- The [copies of a long query's stages](../docs/scale.md#when-a-host-fails-in-a-long-query) count only in their processes' `spill_bytes`.
- Of a session whose role's rights the reader lacks, `pg_stat_activity` shows only who it is, and `gp_stat_queries` shows nothing.
  The sessions of a coordinator that is down are left out.
- In `gp_segment_configuration`, `role` is `p` or `m`, and `status` is `u` or `d`. A coordinator that turns clients away is `d`.
- In `gp_configuration_history`, `dbid` is that of the host's present copy of the segment, or NULL if it has none.
- `status --json` has each process's pid, `last_scrub`, and any `damaged_files` or `error`.
  An `error` at the top level says why the leader refuses every statement.
- A pass of the scrub covers the log, the data files and the delete bitmaps. It begins every 30 seconds, or when the last one ends, and resumes after a restart.
  A data file is fetched from the other copy, and a log is written again from memory.
- A standby's console carries on through a failover. The console uses the SQL port's certificate and no cookies, and keeps the password in the page's memory.
  On a cluster that asks for no passwords, a visitor begins as `ledgerline`.
- The console's own queries count in the totals by statement, and its log-ins take one row of the audit for each role and address.
