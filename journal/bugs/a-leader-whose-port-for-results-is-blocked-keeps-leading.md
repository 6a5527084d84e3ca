# A leader whose port for results was blocked kept leading

**Showed.** A firewall dropped what other hosts sent to that one port. Statements were run again and again, nothing committed for the 92 s that it lasted, and `status` said healthy. An independent review found it.

**Cause.** The segments probe, and report, only the ports of copies. Nothing tried a coordinator's port for results, except the queries themselves.

**Fix.** Each coordinator dials that port of the other two, and hangs up. It is blocked once four dials in a row have failed, each followed by a prompt one to the control port, and until one passes.
Names are looked up before the dials are timed, since a name server that loses questions would fail some. The kernel completes a dial by itself, so a busy, starved or paused process fails none until its backlog is full. The coordinator is then unfit, as one that keeps dying is: it hands over, ends its sessions and refuses new ones, and `status` calls it failing.
A standby tells the leader in the check-up's `keeps_dying`. No format changes, and an earlier build that is told so does the same.

**What lost.** The segments could report that host as blocked. But the leader takes that for a cut, and parts every pair of copies across it. In a cluster of two hosts, a standby's closed port would then stop writes that work today.
A trial that needs an answer from that port would need the sessions' threads, and so could take a saturated coordinator for a blocked one.

That trial and its unit tests have since been replaced by [reports of failed dials](../failed-dials.md).

**Test.** The reproduction; `faults --only block_result_port`, for the leader and for a standby; three unit tests in `result_port.rs`.

**Cost.** The coordinators make six connections in every 4 s. It needs cluster version 3.
One coordinator's word is enough. If a firewall stops only the new connections of that one process, the other two are called failing and refuse clients, though their old connections work. The leader always goes on serving.

**Not mended.** [A port that is blocked only for hosts without a coordinator](a-port-for-results-that-only-plain-hosts-cannot-reach-goes-unnoticed.md).
