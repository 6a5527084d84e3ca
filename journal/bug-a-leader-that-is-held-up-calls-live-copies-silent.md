# A leader that was held up called live copies silent

**Showed.** `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1` often exited with 1, since one look at `status` said unhealthy as the close began. Nothing was elected or moved.
A build that logged each roll call caught one. The roll call of 1.2 s had taken 6.1 s, and 140 of the 384 copies were `silent`. No call had failed. Their reports were 6 to 8 s old, and the limit had so far been stretched to 6.1 s.

**Cause.** The leader took its own silence for theirs. It timed the roll call by the clock, so after being held up it ended that at once, before it had sent its calls or read the answers.
It then judged each report's age by the clock too. The failure detector leaves such gaps out, which is why nothing moved, but only at its next decision.

**Fix.** The roll call counts only the time for which the leader has listened (`coordinator/src/listening.rs`), and the reports are aged by that time. A call that fails meanwhile is not the last word, unless the port is closed.
The standbys are asked in the same way. No limit is longer, so a leader that is no longer starved still answers within the 3 s that `status` gives it.

**Tests.** Those in `coordinator/src/heartbeats.rs` and `listening.rs`, which hold up the leader's only thread within a roll call.

**Cost.** A leader that is starved takes up to 20 s more to answer, while some process would otherwise be called silent. On a punctual cluster there is none.

**Limits.** A copy that a punctual leader does not hear is `silent`, even if it is only starved. So is one that is not heard within those 20 s.
