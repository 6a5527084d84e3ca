# A leader that was held up called live copies silent

**Showed.** `starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1` often exited with 1, since one look at `status` said unhealthy as the close began. Nothing was elected or moved.
A build that logged each roll call caught one. The roll call of 1.2 s had taken 6.1 s, and 140 of the 384 copies were `silent`. No call had failed. Their reports were 6 to 8 s old, and the limit had so far been stretched to 6.1 s.

**Cause.** The leader took its own silence for theirs. It timed the roll call by the clock, so after being held up it ended that at once, before it had sent its calls or read the answers.
It then judged each report's age by the clock too. The failure detector leaves such gaps out, which is why nothing moved, but only at its next decision.

**Fix.** The roll call counts only the time for which the leader has listened (`coordinator/src/listening.rs`), and the reports are aged by that time. A call that fails meanwhile is not the last word, unless the port is closed.
The standbys are asked in the same way. No limit is longer, so a leader that is no longer starved still answers within the 3 s that `status` gives it.

**Tests.** Those in `coordinator/src/heartbeats.rs` and `listening.rs`, which hold up the leader's only thread within a roll call.
By hand, the coordinators were paused for 1.8 s within a roll call that a mirror answered just afterwards. Five looks of five were unhealthy before, and none now. A paused mirror is still `silent` after 1.2 s, and a killed one `down` at once.

**Cost.** A leader that is starved takes up to 20 s more to answer, while some process would otherwise be called silent. On a punctual cluster there is none.

**Limits.** A copy that a punctual leader does not hear is `silent`, even if it is only starved. So is one that is not heard within those 20 s, and every process if the leader [takes over a minute](status-gives-up-on-a-starved-leader.md).
While the cluster runs late, a copy still has the benefit of the doubt, and the hold-up no longer uses that up. With a mirror paused 1.2 s before a look, and the leader paused for 1 or 2.2 s within it,
that look is now healthy, and the next is not. Before, that look was unhealthy, and after the longer pause the next was healthy. A killed copy has no such benefit.

## What was wrong at first

An independent review found these by reading. Each has a test beside the others.

- **A long gap was left out twice**, by the roll call and by the failure detector. So while the cluster ran late, a hold-up made a paused copy's silence shrink, and `healthy` could be true beside it.
- **One hold-up of 0.1 s doubled the wait for a silent standby**, which could outlast the 3 s that `status` gives a leader that is not starved. The question is now put again only for the time that was lost.

## Every run

These were on a shared machine, at a load of 100 to 1,100 and with one busy disk. All but the first run from before the fix also logged each roll call.

| Build | Busy loops | Further looks, every 2 s | Runs | Exited with 1 | Why |
| --- | ---: | --- | ---: | ---: | --- |
| Before | 6 | no | 4 | 1 | 18 copies were `silent` |
| After | 6 | no | 4 | 1 | None was silent, but one was `failing` |
| Before | 6 | yes | 2 | 2 | 17 of 141 looks called up to 236 copies `silent`, and one a standby |
| After | 6 | yes | 1 | 0 | All 67 looks were healthy |
| After | 6, and later a second such cluster on the same two cores | yes | 1 | stopped | For over three minutes, most looks got no answer from the leader |
| Before | 12 | yes | 1 | 1 | Up to 22 copies were `failing`, and one look got no answer |
| After, beside that run | 12 | yes | 1 | 1 | Up to 18 were `failing` in the same seconds, and members were then changed six times |

So the script can still fail. The `failing` copies had not restarted, which leaves a call on the disk that was blocked for 5 s. That was not logged, but two clusters on different cores met it together.
Starvation [could add to that time](a-starved-thread-adds-to-a-disks-trouble.md), which has since been mended.

Before that, and before the two mends above, the review ran both builds at once on the same two cores, with 12 busy loops and a look every 4 s. Both exited with 1, and both had `failing` copies.

| Build | Looks | Healthy | No leader | Some `silent` | Seconds, median and 90th percentile | Also |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| Before | 114 | 58 | 10 | 40 | 16 and 64 | 5 elections were seen |
| After | 114 | 63 | 0 | 0 | 17 and 30 | 5 changes of members were proposed, and two were still not applied 2.5 minutes later. The logs do not say why. |
