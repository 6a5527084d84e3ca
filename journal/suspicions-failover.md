# Suspicions about failovers

- **Above 256 hosts, a link that drops large packets is found only once rows have stalled on it.** That breaks no promise: until then it has harmed nothing, and from then on the same trials find it at any size.
  It was staged with a build that probes only neighbours, as a cluster of that size does. In `hang/a-link-that-drops-large-packets-stops-every-join.py` the join was answered after 19 s, and `healthy` was false.
- **The starvation run is not clean every time.** Two runs of `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, on a machine at a load of 200 to 300, changed no member and gave no wrong answer.
  But each had one election as the close began, and they ran 27 and 44 statements again. The leader's control threads had been held up for as much as 14 s at a time, several times in a row, and the standbys [wait 18 s](slow-or-dead.md) for one that is starved. So it was replaced by the rule, and by no mistake of the detector.
  Some limit is needed: a leader that has no processor on its own host alone looks the same, and has failed. A longer one only moves the boundary, at the cost of that case.
  **Giving the control threads a niceness of -10 failed.** At a load of up to 800 they were held up for 4 s at most and nothing moved. But they took the host's share from the sessions, and 185 statements were run again. It was undone.
  Raft's own messages could have a thread to themselves, so that they do not queue behind 384 heartbeats. That has not been tried: a leader that can do nothing else would then look well.
