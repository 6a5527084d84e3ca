# One deadline for sessions

**Problem.** A client tries another coordinator only when its connection breaks. Sessions were ended by a score of late renewals, or by 40 s without a leader, and each had faults that it did not see.
Clients waited 58 to 62 s on a standby's slow link, 61 to 84 s on the leader's, and up to 110 s where large packets were lost. The promise is 60 s, and the design should need 40 at most.

**Decision.** Ask for proof of work, and not for proof of a fault. Every 2 s a coordinator echoes 10 KiB with the leader, or the leader with its standbys, and then makes a call over its link.
The deadline runs from the start of the last such exchange that succeeded. When it passes, sessions and forwarded clients are ended, new ones are refused, and calls stop waiting.

| Evidence | Deadline | Why |
| --- | --- | --- |
| None | 35 s | A failover on a starved cluster can take 32 s, and a busy cluster must keep its sessions. |
| The kernel has lost or delayed packets | 15 s | The same link is slow to tell the client. |
| That, and the leader has singled the host out | 8 s from then, and only 64 KiB in 2 s counts | A slow link passes a small echo now and then. |

**Tried**, in a development build, on 32 cores at a load of 170 to 590. The figures are the longest waits of the victim's clients.

| Design | Standby at 100 kbit/s | Leader at 100 kbit/s | Leader that cannot send large packets |
| --- | --- | --- | --- |
| 25 s for all, and 12 s once blamed | 37 s | 44, 46, 46 s | 19, 19, 20, 35, 68 s |
| 15 s amid trouble, and the leader gives way | 27, 28, 41 s | 27 to 52 s in 17 runs, and one of 61 s | 19 s in three runs |
| As decided | Under 60 s in 20 runs | 28 to 34 s in nine runs, and one of 41 s | Under 60 s in 20 runs |

**Wrong at first.**

- I allowed a client 10 s after the deadline, for its `connect_timeout`. On the slow link, the news that its session had ended took up to 11 s more.
  With the deadline at 15 s, one client still waited 52 s: the link dropped 40% of its packets, and the kernel sent the news again only every 4 s. A cut-off coordinator now has it sent every second, and keeps the socket open meanwhile.
- I watched the kernel only while there was a link. A deposed leader that could open none saw no trouble, and took the full 35 s, so one run of 20 reached 61 s.
- With 25 s as the longest deadline, sessions ended before a statement that waited for a frozen leader had got its 57P03, at 26 s. A sound network needs no such margin.
- I took it that the others always replace a leader that cannot send large packets. Its heartbeats are small, and in the runs of 35 and 68 s every coordinator's clients waited.
  So an elected coordinator that has had no exchange for 5 s tries new connections. If only small packets pass, it gives way, and does not stand for 20 s, since its log is the most recent.

**Rejected.** Counting only prompt exchanges: a cluster whose whole network is full would end every session. A large echo at all times: it loads the links that are already slow.

**Left.** A client that shares the slow link can still wait a little over 40 s. Its session ends at 15 s, and the rest is its own retransmissions and its `connect_timeout`.

**Cost.** 80 KiB/s of echoes in a cluster. A partition of over 15 s, or 35 s without any leader, now ends sessions that used to last 40 s. So can a lost machine followed by an election of over 15 s.
