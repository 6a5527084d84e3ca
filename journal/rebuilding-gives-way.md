# A rebuild gives way to statements

## The problem

On 48 machines of two cores, the loss of a rack [stopped commits for 15.3 and 18.2 s](runs/separate-machines.md#racks-a-failure-twice), against an aim of 15.
The new leader's machine sent 50 to 113 MB/s for ten seconds, with no idle time. Machines with nothing else to do were full at 130 to 200 MB/s, so a byte cost them 10 to 15 ns.
Yet a real segment needs 232 MB/s to be whole in half an hour, so no one `backfill_rate` suits both.

## Options

| Option | For | Against |
| --- | --- | --- |
| A lower default rate | 16 MiB/s gave at most 10.2 s there. | 417 GB would take seven hours. |
| A lower priority for the threads that copy | No tuning | Half of the cost is the kernel's, and TLS runs on the threads that answer heartbeats. |
| The source delays its answers | It knows its own load. | It cannot tell a rebuild's read from a commit's, and a delay looks like silence. |
| The receiver keeps a window, steered by pressure at both ends | It needs no knowledge of a byte's cost, and serves for disks and links too. | One more call, five times a second during a rebuild |

Only the last was built. A close keeps every core full for hours, so to take only what is idle would leave a segment with one copy for as long. So the window has a floor, of one chunk for each eight cores.

## On one machine

`rebuild.py --mebibytes 1200 --clients 1 1 4 4 --cores-per-host 1 --tls`, with other programs keeping every core full:

| Four runs each | A write before, ms | During the rebuild | Ratio | MiB/s for a copy |
| --- | --- | --- | --- | --- |
| No window | 51 to 60 | 131 to 189 | 2.3 to 3.2 | 51 to 126 |
| The window, in a less optimised build | 62 to 83 | 96 to 134 | 1.5 to 1.6 | 16 to 31 |

## A question for separate machines

With the window and the default rate, are commits back within 15 s of the loss of each rack? One machine never showed that miss: it has neither 96 cores nor the tunnels that made a byte so dear.
So it takes the same 48 machines of two cores, and one for the clients. The earlier build runs on the same machines afterwards, since their speeds vary.

## The window alone failed

| cf3c79f2, less optimised | r5 | r0 | r1 | r2 | r3 | r4 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seconds without a commit | 8.3 | 11.4 | 7.6 | **47.6** | 5.7 | 7.9 |
| until two whole copies | 49 | 47 | 40 | 53 | 38 | 42 |

The 2,100 answers were right, and no commit was lost. There was no time for the earlier build's run.
In r2's loss, the leader's machine sent half as much as before, but was still full, and for twice as long. A write took over the 3 s that the impatient clients allow, and all four patient ones waited 40 s for the coordinator that was cut off.

**So it was wrong to blame the rebuild alone.** With that machine leading and holding the close's sessions, a write took 1.2 to 4.4 s with no rack lost. Its host also took a fifth of its processor time.
The link was not full: a connection took 3 ms. But a commit has dozens of steps, and each queued behind the query threads of five primaries.
During another loss of r2, those threads' `nice` on that one machine was changed every ten seconds:

| `nice` | 0 | 19 | 0 | 19 |
| --- | --- | --- | --- | --- |
| A write, s | 5.1, 6.2 | 2.6, 2.3 | 5.9, 2.8 | 1.5, 2.3 |
| A short read, s | 1.2, 2.1 | 0.35, 0.16 | 1.3, 0.65 | 0.19, 0.08 |

Each figure is the median of five seconds. The same had gained nothing among 192 machines, where the coordinators had eight cores.
So query threads now take a `nice` of 10 on a coordinator's host that has more primaries than cores. Elsewhere they do not, since any other program would then take most of their time.
With three such hosts on two cores of one busy machine, a write took 233 ms in place of 349, and 116 reads ended in place of 126.

The question for the 48 machines is then the same again, with both changes.

## With both

| df6a4050, on 48 other machines | r5 | r0 | r1 | r2 | r3 | r4 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seconds without a commit | 3.8 | 5.9 | 4.3 | 4.7 | 4.6 | 4.4 |
| until two whole copies | 35 | 40 | 43 | 44 | 38 | 37 |

No promise was broken, and the 2,100 answers were right. It is one run, and the priority was not tried without the window. In all this took 68 core-hours.

**The costs.** A segment has one copy for about 40 s, where it was at most 29. Against the window alone, a short query's median wait fell from 1.7 to 0.8 s, but the longest heavy one rose from 89 to 111 s.
After r2 returned, its roles took 80 s to come home, which is not explained. A rebuild's rate on a large idle machine has not been measured again.
