# A coordinator that was cut off kept its sessions

**Showed.** A standby cut from the leader, or a leader cut from everyone, answered its sessions with 57P03 for as long as the cut lasted. A pool never reconnected.

**Cause.** A coordinator judged its own fitness only while it had a link to a leader.

**Fix.** One that has had no answer from a leader with a majority for 40 s ends its sessions with 57P01 (`leader/src/fitness.rs`).

**Test.** `failover/coordinator-cut-off-from-the-cluster-keeps-its-sessions-for-ever.py`.

**Cost.** A coordinator cannot tell being cut off from there being no leader at all. So an outage of two coordinators that lasts over 40 s now ends the third's sessions too, with their temporary tables.
