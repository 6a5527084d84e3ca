# A standby on a lossy link keeps its clients waiting for over a minute (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A standby's host loses 60% of the packets from other hosts, and none from clients. It loses its segments within seconds, but keeps its sessions, whose statements hang. With all packets lost, they are served within the minute.
- **Cause.** `leader/src/fitness.rs` ends sessions only after 10 or 40 bad checks in a row. One renewal that gets through sets the count back, nothing is counted during a wait for the roster, and each new link starts afresh.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Judge by the share of bad checks in a window that outlives a link, and count a late roster as one.
- **Test.** `failover/a-standby-on-a-lossy-link-keeps-its-clients-waiting-for-over-a-minute.py`, an expected failure.
