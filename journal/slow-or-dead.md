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

## What remains

- The two statements that were still run again met the 5 s within which a process must be told a newcomer's proof. That limit keeps strangers from holding sockets, so it stays.
- A coordinator whose control threads spin for ever is taken for starved, and is replaced only after 18 s.
- A host that really stalls for 2 to 4 s, on an otherwise prompt cluster, now loses its roles where it used to keep them. Likewise the leader's, from 1.65 s.
- A writer's session through a standby ends if that standby misses three checks. Those are now stretched too, which is the likeliest cause of a COPY that once lost its connection with no fault. That loss was never reproduced.
- Nothing here was run on separate machines, or on more than 48 hosts. A cut that no planned probe covers is checked only by a unit test.
