# A frozen coordinator stopped every segment

**Showed.** A standby or a leader was paused during an INSERT with a serial column. No query that needed a segment ended again.

**Cause.** A worker waits for the query's coordinator to answer `nextval`. A job ended only with its connection, which a paused
process's kernel keeps open, and the leader told the segments nothing when it gave that coordinator up.

**Fix.** Heartbeats name the coordinators that have lost their link to the leader. A copy ends their jobs, and those of earlier terms (`segment/src/orphans.rs`).

**Tests.** `failover/paused-coordinator-stops-every-segment-through-nextval.py`, `failover/paused-leader-stops-every-segment-through-nextval.py`, and the unit tests of `orphans.rs`.

**Cost.** `Heartbeat` has one more field, which is advisory, so at cluster version 1 only the jobs of earlier terms are ended; there, no standby has any.
The workers still wait until the coordinator is given up: about 5 s, or 25 s if only its sessions' threads are stuck.
