# A frozen coordinator's jobs kept their memory

**Showed.** A minute after a standby was paused, a query that fits still got 53200.

**Cause.** The leader freed the places of that standby's queries in admission, while their jobs went on in the segments.

**Fix and cost.** [The jobs of a coordinator that has lost its link are ended](paused-coordinator-stops-every-segment-through-nextval.md), within two heartbeats.

**Test.** `failover/paused-coordinators-queries-keep-memory-that-is-promised-again.py`.
