# A standby on a lossy link keeps its clients waiting for over a minute

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A standby's host loses 60% of the packets from other hosts, and none from clients. It loses its segments within seconds, but keeps its sessions, whose statements hang. With all packets lost, they are served within the minute.
- **Cause.** `leader/src/fitness.rs` ends sessions only after 10 or 40 bad checks in a row. One renewal that gets through sets the count back, nothing is counted during a wait for the roster, and each new link starts afresh.
- **Fix.** `leader/src/contact.rs` keeps a score for a whole term, from the renewals that the sessions depend on. A second is bad if fewer than four were answered *and* the kernel lost or delayed packets in the last 10 s, which a busy peer does not make it do.
  When bad seconds outnumber good ones by 20, the standby ends its sessions and those that it forwards, and refuses new ones. The last five count only once the leader has singled it out, by a lost link or as a slow host.
- **Rejected.** The share of late checks alone, which a starved cluster has too. And forwarding, which crosses the same link.
- **Wrong at first.** A second counted only if the kernel saw trouble in that very second, and three trials of six at 60% loss still failed. A reply that is lost is sent again by the leader's kernel, so the standby's sees nothing.
- **Measured.** The longest wait of its clients, in a development build: 21 to 32 s in six trials at 60% loss, and 21 to 37 s in one each at 45, 50, 70, 80 and 90%. Before that correction, at 20% and 35% it kept them, and none waited over 14 s.
- **Tests.** The reproduction of this name, `failover/a-standby-on-a-slow-link-keeps-its-clients-waiting.py`, and the unit tests of `contact.rs`.
- **Cost.** It refuses clients for 5 s more after its network is well, and `status` does not show that.
