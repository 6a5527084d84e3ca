# Splitting the session, and making stages objects

## The problem

An independent review found that the `session` crate was four things: sessions, dispatch, admission and monitoring. It counted
19 imports that ran upward, and seven `impl Session` blocks, most of them in lower modules. Nearly everything took the whole
`Warehouse` and the whole `coordinator::Leader`, so nobody could say what a session needs from the leader. And a stage was only a
number that EXPLAIN printed. Both stand in the way of sessions that outlive the leader, and of retrying or re-planning part of a query.

## What was chosen

This is a change of structure. One design was built; the alternatives below were rejected by argument, and nothing was timed.

**Crates, not folders.** `admission`, `leader`, `dispatch`, `monitor` and `session` import in that order, and `segment-api` holds
the messages for which `session` used to import the segment server. Folders would have needed fewer manifests and less `pub`, but
only crates make the compiler refuse an upward import. The live system views stayed in `session`: one statement's views share a
context with `pg_settings`, so moving them would have taken the settings along.

**A handle, not a trait.** `LeaderHandle` is a struct whose methods are all that a session may ask of the leader. A trait with one
implementation would have put boxed futures or a type parameter on every statement's path, and would have had to guess the shape of
the remote protocol. It is not as small as one would like: it has 24 methods, ten of them about membership.

**One report for each stage.** The live views read it. At first it covered every node while the query ran, so that EXPLAIN ANALYZE
could read it too (d39385c). An independent review objected that no memory account paid for it, nor for the copy that each viewer
makes. Now the stages cover only the first 256 nodes, as the record always did, and EXPLAIN ANALYZE sums the sites' reports with the same
code. When several segments tie for the most rows, EXPLAIN ANALYZE now names the
highest, as the views do; it used to name whichever reported last. `gp_stat_query_stages` is new.

## What is not done

- **A retry still restarts all stages**, after planning the whole query again. Motions keep no rows, the attempt number is part of
  `QueryId`, and a site reports once for its whole job. Stages record what happens; they do not yet drive it.
- **The handle was not remote**, [until later](sessions-on-every-coordinator.md). `begin`, `next_query_id`, `fresh_id`, `numbering`, `blocks_others`, `transaction_status`, `is_up`,
  `roster` and `history` answer from memory without waiting, so they would need leased ranges, a local copy of the state, or to become
  asynchronous. A snapshot, a transaction and an admission ticket are released by `Drop`, so each would need a lease.
- **Three things assume that all sessions are in one process.** The statistics cache hears only of local commits. The session registry
  enforces connection limits, gives out pids and serves `pg_stat_activity` and cancel. And a new leader drops every temporary schema whose
  pid it does not know.
