# Telling a slow host from a dead one

## The problem

Two aims pull against each other. A lost host stopped commits for 4.3 s, and the leader's for 7.2 s, where 3 s and 4 s are wanted. Yet the same fixed limits were too short for a starved
cluster, which gave up live copies and leaders ([many segments](many-segments.md)). No single limit serves both, so the limits now follow the evidence.

| Evidence | What follows from it |
| --- | --- |
| Every copy on a host is silent, while other hosts are prompt | Reads leave it after 1 s, and it loses its roles after 2 s. One silent process still gets 3 or 4 s. |
| Many hosts answer late, or the leader's own timers run late | Every limit is multiplied, by up to 8. |
| This host was late before, and came back | It is not given up early. |
| The port is closed | Nothing is stretched for that copy. |
| The leader is silent, and its host says that its control threads are runnable | The standbys wait, for up to 18 s. |
| The leader and its host process are both silent | A standby stands after 1.65 s. The new leader gives that host only one more second. |
| A dial gets no answer | That link is probed until it works, so a cut is found even where no probe was planned. |

Suspicion is cheap and giving up is dear, so they are separate. A suspected host keeps its roles. New reads use the other copies, and only attempts under 2 s old start again. Older ones wait for the verdict.

## Outages

These are the seconds in which no recorded client got a read, and a commit, during the close with 40 clients and the writer. The aims are 1.5 and 3 s for a host, and 4 s for the leader's.
Both are of the tests' build, which is less optimised than a release, on 4 hosts of 2 segments. Every run is shown.

| Lost | In namespaces, 2 million rows | On 4 VMs of 2 cores, 5 million rows |
| --- | --- | --- |
| A host is killed, or loses power | 1.0, 2.6 | 1.0, 2.4; 0.9, 2.4 |
| ... is paused | 1.0, 2.4 | 0.9, 2.6; 1.5, 2.7 |
| ... is cut off | 1.1, 2.4 | 1.4, 2.5; **2.6**, 2.5 |
| The leader's host is killed, or loses power | 1.8, 3.2 | 2.2, **4.3**; 2.6, **4.4** |
| ... is paused | 1.7, 3.1 | 2.3, **4.0**; 3.3, 3.3 |
| ... is cut off | 2.2, 1.8 | 2.2, 3.6; 3.2, 3.4 |

The first column is `bench/robustness/faults --close '--rows 2000000 --decks 24'`, on a machine at a load of 200. A first run there, whose close ended too soon to count, had no more than 1.3 and 2.3 s for a host, and 2.3 and 3.0 s for the leader's.

**On the VMs, 4 of 12 faults missed their aim.** Their processors were 90% busy, and a fifth VM had the clients. Power cuts dropped what was not flushed, one host came back empty, and at the end all four lost power at once.
No other promise was broken, in 3,498 transactions and 1,398 reads of everything, and the close's 26,400 answers were right. The last power cut took the logs, so the misses are not explained. That each
coordinator was the leader when it was hit is inferred from the terms: six such faults, and six elections. The extra second that a new leader gives its predecessor's host is the first thing to shorten.

## False failovers

`bench/robustness/starvation.py --cores 2 --hogs 16 --rows 1000000 --decks 1` packs 48 hosts of 4 segments on two cores, beside 16 busy loops. Nothing fails, so whatever is given up was alive.
It loads by COPY and then runs the close. Each row is one run.

| | Changes of members | Elections | Statements run again | Looks at `status` that said unhealthy | The close |
| --- | ---: | ---: | ---: | ---: | --- |
| before | 58 | 4 | 38 | 13 of 28 | stopped at 60 s |
| limits stretched by the hosts' lateness | 187 | 3 | 44 | 14 of 28 | stopped at 60 s, on a load that had been stopped too |
| and the leader's host is asked | 0 | 0 | 20 | 2 of 27 | 79 s, 0 wrong |
| and a query waits for a starved peer | 0 | 0 | 2 | 1 of 27 | 97 s, 0 wrong |

**The first design was worse than none.** It assumed that starvation shows as lateness first. But the starved process was the leader, which has the most to do and gets only its host's share. It stalled for seconds
when the 40 clients arrived, with no warning, while the standbys were prompt. They deposed it, the successor inherited the same load, heard from nobody in time, and gave up half the cluster.
History cannot see a first stall coming. The leader's host can, by reading its threads' states.

The load took 49 s before, and 66 to 68 s after. The builds differ in much else, including how rows are loaded, so it is not known whether this work costs any of that.

## Choices

- **One event can only double the limits.** If the worst delay counted in full, one paused standby or leader would slow the next real election for half a minute.
- **Three hosts, or an eighth, must be late**, so that one sick host does not slow the detection of another.
- **A closed port does not fail a host over at once.** It would save up to 2 s of commits when processes are killed, but a machine that dies closes nothing, and hosts that go together must first be counted.
- **Shorter Raft timeouts** were not tried. openraft also uses them to limit a vote, which needs a flush.
- **Neighbours' opinions** arrive after 2.5 s, which is too late to help. A host's own other copies are a quicker second opinion.
- **A lower priority for query threads** was not tried. It would help heartbeats, but would give a shared machine away to other programs.

## What an independent review found

**A host could delete a dropped copy on old reports.** While the cluster ran late, `status` no longer took a missed roll call for a copy being down. But a host asked that same question before deleting a
folder, so both members could have been gone for up to 12 s. The leader now allows a deletion only when both have answered since it was asked.

**A slow disk could hide itself.** A host is degraded only by contrast with disks that are known to be quick, and that is known only from recent flushes. But the slow host held up every commit, so the others
had nothing to flush. On a busy machine, one run of `degraded_host leader disk` went 52 s without a commit. That is the likeliest cause, since the reports are not logged. A copy that has flushed nothing for 3 s
now makes a trial flush while any transaction is open.

## A fault test that failed under load

`degraded_host leader` once failed at a load average of 150 to 200 on 32 cores, with a second change of leader. Its logs were lost; a run that fails now keeps them. We ran it on two cores beside busy loops,
on a machine that was busy too. Each run has two clusters.

| Build | Busy loops | Runs | Failed | Why |
| --- | ---: | ---: | ---: | --- |
| Before this work | 8 | 3 | 0 | |
| With it | 8 | 3 | 0 | |
| Before | 20 | 1 | 1 | An election in each cluster, before the first fault |
| With it | 20 | 1 | 1 | Four, likewise |
| With it, and the rig mended | 20 | 3 | 2 | No needless election. In each failure, a client gave up on a stream after 40 s, with 56,000 and 46,000 of its 60,000 rows. |
| The same, with the clients off those two cores | 20 | 3 | 0 | |

**We expected this work to be the cure, and it made the failure likelier.** The logs showed each host in turn falling silent, for 3 to 13 s, before any fault. The rig pauses each host for a moment to copy its disk, and did
so from among the clients' threads, in a starved process. A leader that is paused for seconds has to be replaced. So the test was wrong: it struck a fault that it had not listed. The copy is now made by a process
of its own, which lets the host go after a second and tries again. The clients still have no excuse for that pause, and no limit changed.

## An election that took 19.6 s

One run of `faults --close`, on the tests' build at a load of 170, failed twice. When the leader's host was cut off, reads stopped for 20.5 s and commits for 22.6 s, against 4. When a plain host was killed, commits stopped for 3.5 s, against 3.
No answer was wrong. **That run stands as a failure. We found no defect that explains it, and changed no limit, in the system or in the test.**

We suspected the stretched limits, because one standby had woken from a pause ten seconds before the cut. That guess does not fit. Patience has no say in granting a vote, and one pause is forgotten in 8 s.
**The evidence is that the whole machine stood still, for want of memory.**

- In those 19.6 s, the three coordinators logged only at 6.5 s, from 13.5 to 14.1 s, and from 19.5 s. Then all three wrote within 3 ms of each other, although one was cut off from the rest. The election was won 0.1 s later.
- Limits that have nothing to do with elections ran late too. On the old leader, a read of `gp_segment_configuration` took 14.1 s. It took 1.0 s in the run's 18 other slow cases.
- Compilers on the same machine left 482 files from the minute before, 119 from the minute after, and none from those seconds. They have other gaps as long, so this alone says little.
- Starting two minutes later, the kernel reported eight waits of 10 to 17 s for a page of memory. Shared memory held 111 of the machine's 125 GiB, there was no swap, and about 40 MiB was left to cache files, programs included.

**This is inferred, not proved.** The kernel reported nothing for those very seconds, and a coordinator did not log its own delays. Nor can we explain why one standby logged at 6.5 s that it stood early, which it does only
when its timers are prompt. It may have stalled between deciding and logging. A coordinator now logs `this coordinator was held up`, with the delay and its patience, whenever its timer is a second late.

We staged both explanations in namespaces, with the recorded clients but without the close, at loads of 10 to 150. In each, the leader's host is paused for 6 or 7 s and woken, and then its successor's is cut off. Every run is shown.

| Staged | Seconds to the election | To a read | To a commit |
| --- | --- | --- | --- |
| The cut comes 9.7 s after the waking, as in the failure | 1.6, 1.6, 1.8 | 1.7, 1.7, 1.8 | 2.9, 2.9, 3.1 |
| It comes after 3 s | 1.6, 1.6, 1.6 | 1.6, 1.7, 1.7 | 2.9, 2.9, 2.9 |
| After 9.7 s, and every host is then stopped for 6.4, 7 and 5.4 s. Counted from the end of that. | 1.0, 1.0, 1.0, 1.0 | 1.1, 1.1, 1.1, 1.1 | 3.3, 3.1, 3.3, 3.3 |

So the pause alone delays nothing here, and once the standby that had been paused stood early and won. The stops give about what the failed run saw, where reads resumed 1.0 s, and commits 3.1 s, after the last silence.

The miss of 3.5 s is not explained either. No election was involved, patience was 1, and the host was given up after 2.05 s, as designed. The rest went on starting four tails and finishing the first commit.

## What remains

- The two statements that were still run again met the 5 s within which a process must be told a newcomer's proof. That limit keeps strangers from holding sockets, so it stays.
- A coordinator whose control threads spin for ever is taken for starved, and is replaced only after 18 s.
- A host that really stalls for 2 to 4 s, on an otherwise prompt cluster, now loses its roles where it used to keep them. Likewise the leader's, from 1.65 s.
- For 8 s after a pause, a standby does not stand early, and waits for up to 4.6 s. If the leader is lost just then, and the other standby's log is the shorter, the aim of 4 s can be missed. That is read from the code, and was not seen.
- A writer's session through a standby ends if that standby misses three checks. Those are now stretched too, which is the likeliest cause of a COPY that once lost its connection with no fault. That loss was never reproduced.
- Nothing here was run on more than 48 hosts. A cut that no planned probe covers is checked only by a unit test.
