# Resting copies moved between two counts of descriptors

- **Seen:** `faults --soak 25 --seed 770302` failed on f85a985a: one copy went from 18 descriptors to 38. No answer was wrong, and memory did not creep.
  The machine had become quiet in the sixth round, so the count was taken about 11 s after the faults and not 30.
- **Cause:** No leak. A copy that rejoins reads its peer's manifest over [16 connections](../../crates/segment/src/stripes.rs), and both ends kept them for 30 s. [An earlier fix](resting-segments-keep-memory-and-descriptors.md) had shortened that only for rows.
  The sockets were listed 9 s after a cut host had come back. Each of its four copies and their peers had 37 to 44 descriptors and not 15 to 21, and 16 or 17 of those were idle connections between the pair.
  A standby had 65 and not 41, two short of the soak's limit, most of the rest being the connections that had carried its plans.
- **Fix:** Connections for manifests and plans close as those for rows do: after 4 to 6 idle seconds, once a call has shown that the peer has read everything. In the same trial, copies had 17 to 24 descriptors and standbys 43.
  A connection also counts as used while any caller has it in hand. Before, one that was starved between taking it and calling on it had only the timeout to protect it.
- **Tests:** Those in `interconnect/src/network.rs`, which keep their own clock.
  The staged scenario `a_former_leader_gives_back_its_connections` first makes sure that some process has grown. It now also counts for that while the former leader is still paused, since afterwards it would race with the closing. Its limit is unchanged.
- **Cost:** After a pause of 4 to 6 s, and not only after one of 30, the next query dials its segments for its plan. On a busy machine, with 8 segments and TLS, a small count then took 22 ms and not 15 to 19.
  That was measured on release 0.2.1, after pauses of 37 s and of 8. A slow poll of the monitoring views dials anew each time too.
- **Left:** Connections for heartbeats, commits and files still stay for 30 s, since a dial would delay a commit or spoil a timed probe. That is up to 5 descriptors on a copy in that trial, and one for each copy on a former leader.
- **An independent review of the fix** found no fault. Cursors, transactions, `COPY` and queries fell silent for 7 to 62 s, and queries came 3.5 to 6.5 s apart, with TLS, beside release 0.2.1 and amid short pauses of processes.
  All 159 outcomes were right. A job is a call that awaits its reply, so its connection stays open, and a cancel is read before the last call is answered.
- **Its verdict on the changed scenario:** It is as strict. Its workload, allowance, time limit and last check are the same, and only the check that something was staged accepts more.
  It fails if no idle connection is ever closed (a former leader went from 36 descriptors to 101), and also if only the timeout of 30 s is taken out (37 to 65).
  The old check was unsound, since it would fail a system for giving descriptors back early. The review did not see that happen: the old scenario passed three runs of three with the fix.
  But by the time that it looks, a former leader had fallen from 95 to 69, where it needs more than 61.
