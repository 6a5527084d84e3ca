# A cancel request waited for a leader

**Showed.** In `faults --only lose_coordinator`, a client of a leader that was cut off went unserved for 60.2 s. Its coordinator ended its sessions after 46 s, as it should.
But psycopg sends a cancel request after each error of a streamed query, and each one timed out after 5 s. Two of those fell between the end of the session and the next connection.

**Cause.** A coordinator read nothing from a new connection until it knew whether to forward it. Without a leader that took 6 s, or up to 30 in a slow election. A statement could not be cancelled meanwhile.

**Fix.** A coordinator that has no leader, and would not forward the client anyway, reads the first packet at once (`frontend/src/lib.rs`). A cancel request is carried out, and a login waits as before.
Peeking at the packet would not do, since newer drivers send the request inside TLS.

**Test.** `failover/a-cancel-request-waits-for-a-leader.py`. In the same series of faults, that client is now served after 48.1 s.

**Cost.** A client whose login began during an election stays on that coordinator, even if it becomes impaired in those seconds, as one that came a moment earlier does.

**Left.** A standby that forwards its clients, because it is impaired or the cluster version is 1, still waits for the election, since it must pass the bytes on unread. So does a request that it has forwarded. That is [still open](a-cancel-waits-at-a-coordinator-that-may-have-to-forward-it.md).
