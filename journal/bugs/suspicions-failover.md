# Suspicions about failovers

- **Above 256 hosts, a link that drops large packets is found only once rows have stalled on it.** That breaks no promise: until then it has harmed nothing, and from then on the same trials find it at any size.
  It was staged with a build that probes only neighbours, as a cluster of that size does. In `failover/a-link-that-drops-large-packets-stops-every-join.py` the join was answered after 19 s, and `healthy` was false.
- **The starvation run is not clean every time.** Two runs of `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, on a machine at a load of 200 to 300, changed no member and gave no wrong answer.
  But each had one election as the close began, and they ran 27 and 44 statements again. The leader's control threads had been held up for as much as 14 s at a time, several times in a row, and the standbys [wait 18 s](../slow-or-dead.md) for one that is starved. It is not known whether both had waited that long, and [one was enough](one-standby-deposes-a-leader-that-the-other-knows-to-be-starved.md), which has since been mended.
  Some limit is needed: a leader that has no processor on its own host alone looks the same, and has failed. A longer one only moves the boundary, at the cost of that case.
  **Giving the control threads a niceness of -10 failed.** At a load of up to 800 they were held up for 4 s at most and nothing moved. But they took the host's share from the sessions, and 185 statements were run again. It was undone.
  Raft's own messages could have a thread to themselves, so that they do not queue behind 384 heartbeats. That has not been tried: a leader that can do nothing else would then look well.
- **A starved cluster once took a sound host for degraded.** [Those limits are now stretched too](a-starved-cluster-takes-a-sound-host-for-degraded.md).
- **A leader that both standbys have not heard for 18 s is replaced.** That is the documented limit, and no false failover: it has confirmed no snapshot and no commit for so long. With its control threads made to spin for 14 s
  it kept its term, and an INSERT waited. With 30 s, its successor was elected after 18.3 s.
- **`faults --features` once reported a hang through a link that dropped large packets.** The client allows 40 s for a whole operation of several statements, and its export alone had taken 30 s through the fault.
  Its COMMIT had been out for 0.6 s. No statement came near the promised minute. That run stands as a failure, and the limit is unchanged.
- **A third restart within an hour delays nobody who has all three addresses.** A host was killed, or drained and killed, three times 47 s apart. The third time `healthy` took 13 s, and commits never paused for over 0.4 s.
