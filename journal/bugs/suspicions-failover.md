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
- **Posts that took two minutes beside frozen coordinators** fit [a host that is frozen whole](clients-of-a-frozen-host-wait-for-ever.md), which has been reproduced and mended.
- **Copies that prepare together may take the room kept for a coordinator.** It did not show with twelve copies on each disk of 200 MiB, filled until loads stopped, and a DELETE of an eighth of a replicated table of 5, 8, 10 and 14 million rows.
  Each gave 53100 with 16 MiB left, and 1,000 commits and a DROP followed. The check and the write are still two steps, so it is not excluded. A spare file that the coordinator frees would exclude it.
- **A host on a link just too quick to count as slow keeps its roles.** With a standby's host at 4 Mbit/s each way, no client of small joins and inserts waited over 6 s. A large join would be slow in proportion, and that is not mended.
  Nor is a slow processor, or a disk that another program saturates, and neither was staged. Work on such a host goes on, and the leader cannot yet tell it from a sound one that a skewed query keeps busy.
- **A failover with a gigabyte of delete bitmaps** was not staged. It takes billions of rows on one segment.
- **A member's forged request for a vote** was not staged again. It needs the cluster's key. `check_sender` cannot refuse it, since a connection proves only that its peer is a member, and not which.
- **A reader that waited 60.2 s for a lost coordinator** is still unexplained, and was not staged again.
