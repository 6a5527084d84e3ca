# Progress, not liveness

## The problem

A host that was killed, paused or cut off was replaced in seconds. One that answered heartbeats and did no work kept its roles for ever, and `status` called it healthy:
a disk that hung on reads, turned read-only or ran out of inodes, a link that dropped large packets, and processes that died every few seconds.

## What is measured

Each process reports how its own work goes. Only the leader decides, and only by contrast with peers.

| Work | Measured by | While there is none |
| --- | --- | --- |
| Reads, writes, flushes, spills and paging | `memory/src/disk_watch.rs`: the age of each call, and runs of failures. It is one number in a report. | A trial read of a data file, past the cache, and a trial write, every 4 s |
| Streams | `interconnect/src/stalls.rs`: an echo that does not come back, while the kernel retransmits. `segment/src/blocked.rs` then tries that link with small and large packets. | A probe of 10 KiB now and then |
| Staying up | `protocol/src/failure_detector/restarts.rs`: the lives between restarts, or between returns from a silence that cost a role | |

These feed the remedies that existed. A copy loses its role only to a whole one, a host with two such copies is degraded, and a blocked link is a cut.
A coordinator has no copy to yield to, so it is *unfit*: it hands over, ends its sessions, and refuses new ones. Forwarding would not do, since that goes through the same process and links.

## Choices

- **A call ages only while its thread is blocked**, by the kernel's word, and by looks and not by the clock. A thread that is preempted in the middle of a read is not stuck, and nor is a process that was paused.
- **The other disk must have been shown to work since the trouble began.** Where one machine plays many hosts, a stall reaches their trials up to 4 s apart. Hence 10 s, where a stuck log gets 5.
- **Failures count from the first to the last**, and not to now. One bad block is read from the other copy and repaired, and moves nothing.
- **Slow flushes do not add up here.** They have their own rule, and a busy disk has many.
- **A lack of bytes fails no trial**, since a rollback may cure it. Fewer than 64 free inodes do.
- **One end's word is enough for a blocked link.** The other end may send nothing large. Each failed trial is bracketed by two prompt answers to small packets, and those come before TLS, which has large ones.
- **The wait of a dying process follows its lifetime**, and is not a `Penalty`. That would double at each death, and keep a mended host out for ten minutes. Two deaths cost nothing.

## What was wrong at first

- **A leader that kept crashing kept leading.** It was back in 0.2 s and won each election, nine times in a row, and each new term had seen no death. Now the standbys count too, and tell it.
- **A coordinator that exited on a stuck disk kept its clients.** Its sockets stayed open until the stuck thread returned. It now shuts them down first.
- **A leader that received no large packets could not hand over.** It examined the standbys with relayed heartbeats, whose replies are large, while its own small messages kept them from standing.
  One client waited 78 s. With two or more blocked links it now hands over unexamined. The test is `failover/a-leader-that-gets-no-large-packets-keeps-leading.py`.
- **Two such hosts would have passed the leadership round for ever**, since they give every other host two blocked links. Now most of the far ends must have fewer than the leader. An independent review found this and the next two by reading; each has a test.
- **A lack of file descriptors counted as a failing disk**, so one client's cursors could have ended every session of their coordinator.
- **Any dial that failed counted towards a coordinator's 45 s of silence**, even one that it had answered by turning it away. Now only a timeout does.
- **Any late echo began trials of its link.** On a starved cluster that is every connection, so now the kernel must be retransmitting too.
- **`healthy` was true beside a cut**, once the benched host's copies had become mirrors.

## Measured

`bench/robustness/faults --only 'useless_disk|drop_large_packets|keep_crashing'` deals 42 variants, half of them with readers alone. Each lasts at least 30 s. Every client that has all three addresses must be served
within 60 s, and `healthy` must be false.

All 42 were run once, on the tests' build, on one machine at a load of 170 to 320. One failed, and is the third item above. After its fix, that fault passed 12 times of 12.

| Seconds, at worst | No reads | No commits | To health afterwards |
| --- | ---: | ---: | ---: |
| A disk hangs on reads | 15.3 | 15.2 | 17.3 |
| ... hangs wholly | 5.0 | 5.0 | 17.9 |
| ... is read-only, or has no inodes | 1.7 | 6.0 | 22.8 |
| Large packets are dropped | 10.4 | 13.5 | 15.0 |
| A host keeps crashing | 2.2 | 1.2 | 13.3 |

These clients' queries are short and seldom spill, so the third and last rows understate what a long one waits. The reproductions time that: a query of 12 s ended after 26.

`--only freeze_in` deals 8 more, in which a coordinator is frozen while the segments ask it for a serial column's values. All passed, at a load of 100 to 200, and reads and commits stopped for 3.2 s at most.
On 220bd883 the one that was tried stopped both for as long as it lasted. A first draft of the fault failed twice by its own mistake: it wanted `healthy` to stay false after the host had killed and restarted the frozen process.

`bench/robustness/starvation.py --cores 2 --hogs 6 --rows 1000000 --decks 1`, on that machine at a load of 220 to 400. No run changed a member, and no answer was wrong. Each row is one run.

| Build | Elections | Statements run again | Looks at `status` that said unhealthy | The load, and the close |
| --- | ---: | ---: | ---: | --- |
| Before | 1 | 3 | 2 of 30 | 99 and 104 s |
| At first | 0 | 48 | 3 of 35 | 160 and 116 s |
| Trials of links only while retransmitting | 0 | 42 | 4 of 43 | 154 and 137 s |
| And the watchdog's rounds wait, and large probes are rarer | 0 | 22 | 3 of 40 | 115 and 128 s |

In the one run whose logs were read, 46 of the 48 had met the 5 s within which a newcomer must prove itself. The machine's load differed from run to run, so it is not known how much of the remaining gap this work causes.

An independent review ran it with 36 hosts and read the logs. The statements that were run again came with [that limit](bugs/a-starved-dialler-fails-its-query.md), which is older than this work. A dialler now tries again.
This work may have made it commoner, as the watchdog dials more often: the earlier build met it in none of its dials. Each row is one run, and only the first two ran side by side.

| Build | Dials hung up on | Changes of members | Statements run again | The load, and the close |
| --- | ---: | ---: | ---: | --- |
| Before | 0 | 4 | 0 | 56 and 72 s |
| With this work | 9 or more | 0 | 3 | 69 and 102 s |
| The same, later | 18 | 0 | 4 | 68 and 60 s |
| And dialling again | 23 | 0 | 0 | 58 and 64 s |

A host's kill at 45 s would have hidden the bugs of four reproductions and three cluster tests that pause a coordinator, and it failed a fourth cluster test on a loaded machine. They now pause its host process too.

The checker called an `08007` on the residents' `settle` a breach. That operation commits a CREATE TEMPORARY TABLE, so the answer was right. It now records `commit_sent` for that statement alone, and the checker's rule is unchanged.

## Costs

An idle member writes and flushes 4 KiB every 4 s, or as seldom as every 20 s where one machine has many segments. Each call on a disk takes three atomic operations more. The coordinators exchange nine small calls a second.
All of this needs cluster version 3, since the reports' new fields are dropped below it.

## Still weak

- A new leader has seen no copy die, and needs three more deaths.
- With one other host, or if most hosts' disks are in trouble, the leader does not hand over.
- Above 256 hosts, a blocked link is found only once a segment's rows have stalled on it, [which is soon enough](bugs/suspicions-failover.md).
