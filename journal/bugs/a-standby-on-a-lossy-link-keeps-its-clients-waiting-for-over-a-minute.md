# A standby on a lossy link keeps its clients waiting for over a minute

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A standby's host loses 60% of the packets from other hosts, and none from clients. It loses its segments within seconds, but keeps its sessions, whose statements hang. With all packets lost, they are served within the minute.
- **Cause.** `leader/src/fitness.rs` ends sessions only after 10 or 40 bad checks in a row. One renewal that gets through sets the count back, nothing is counted during a wait for the roster, and each new link starts afresh.
- **Fix.** `leader/src/contact.rs` keeps a score for a whole term, from the renewals that the sessions depend on. A second is bad if fewer than four were answered *and* the kernel lost or delayed packets, which a busy peer does not make it do.
  When bad seconds outnumber good ones by 20, the standby ends its sessions and those that it forwards, and refuses new ones. The last five count only once the leader has singled it out, by a lost link or as a slow host.
- **Rejected.** The share of late checks alone, which a starved cluster has too. And forwarding, which crosses the same link.
- **Measured.** The longest wait of its clients, in a development build: 11 s at 20% loss and 14 s at 35%, where it keeps them; 35 s at 60% and 52 s at 80%. At 100 kbit/s, 31 s inward, 46 s outward and 39 s both ways.
- **Tests.** The reproduction of this name, `failover/a-standby-on-a-slow-link-keeps-its-clients-waiting.py`, and the unit tests of `contact.rs`.
- **Cost.** It refuses clients for 5 s more after its network is well, and `status` does not show that.
