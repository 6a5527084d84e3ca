# A leader whose disk hung kept leading

**Showed.** With writes to the leader's disk hung, nothing committed for as long as that lasted.

**Cause.** Each log line was written on the thread that made it. The failure detector logs before it proposes, so it hung with the
disk, while the other control thread kept Raft's heartbeats going.

**Fix.** Every process writes its log on a thread of its own (`cli/src/log_writer.rs`), from a queue of 1 MiB. Lines that do not fit
are dropped and counted. The detector then finds the host degraded, and the leader hands over: commits resumed after 6 to 7 s.

**Tests.** `failover/leader-whose-disk-hangs-keeps-leading-and-nothing-commits.py`, and `lines_for_a_hung_disk_hold_nobody_up_and_take_bounded_memory`.

**Cost.** One thread and up to 2 MiB in each process. A process that is killed may lose its last few lines; a panic's message is still written at once.
