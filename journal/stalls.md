# Stalls: peers that vanish, a leader that is cut off, and roles that go home

An independent review on separate machines lost no data, but found clients waiting for minutes. Our own fault tests had missed that for two
reasons. A killed process closes its sockets, and a machine that loses power does not. And our clients gave up by themselves after 40 s, while an
outage was counted only if *no* client was served. `python bench/robustness/faults --stalls .` now follows single clients that never give up. Its power cut
deletes the host's network namespace, so no reset is sent and the new kernel knows no old connection.

All figures are from one busy 32-core machine with Linux 7.3 and a development build. None of this has been run on separate machines yet.

| Scenario | 2ae11d2 | Now |
| --- | --- | --- |
| The leader loses power and wins again; a session goes through a standby | still hangs after 30 s | ends |
| A standby is cut from the leader | its calls still hang after 30 s | they end |
| The leader is cut from both hosts of a segment | no service after 30 s | service after 11.4 s, and no further election |
| 12 clients vanish, in six states, direct and forwarded | all still hold their locks after 30 s | found after 16.8 to 19.9 s |
| Roles go home under six writers that overlap | all six get `40001` | no error |
| A standby and two mirrors have led, and no longer do | they keep 87 and 38 descriptors, from 34 and 17 | given back |

## Finding a peer that has vanished

The connection from a standby to the leader had no keepalive at all. A client's began after 60 s, and Linux sends none while data is unacknowledged, which explains the 940 s.

| Option | Verdict |
| --- | --- |
| Shorter keepalives | Needed, but they cover only an idle connection, and only a reader or writer hears the result. A session that waits for a lock with its input queue full is neither. |
| `TCP_USER_TIMEOUT`, as between our own processes | Tried: set to 5 s, it cut off a live reader with a closed window after 5.4 s. A person paging through a result would lose the transaction. |
| Heartbeats in the protocol | A client need not answer anything, and a standby cannot add bytes to a client's TLS stream. |
| Ending forwarded sessions at each new term | It covers a restart and not a cut, and it would end sessions that outlive a re-election today. |
| **Reading `TCP_INFO` once a second** | Chosen. A peer is lost after three unanswered packets and 20 s of silence, whatever kind they were. |

The kernel spaces its probes of a closed window up to two minutes apart. `TCP_RTO_MAX_MS` caps that, but only since Linux 6.15. On an older kernel a client that stopped reading
long before it vanished takes up to three such gaps to find; that figure is reasoned and was not measured. The other price is that a break of 20 s in a client's network now ends its session.

Every other call between processes was read for the same mistake, and [protocol.md](../docs/protocol.md#what-bounds-each-wait) lists what bounds each. None was unbounded, but a call that awaited its reply
learned of a restart only after 30 s, and a dead connection could fail the next write that used it for as long. Those keepalives now begin after 5 s.

## A leader that is cut from a segment

Stepping down whenever a segment is unavailable would hold elections for as long as two hosts are really dead. Comparing how many hosts each coordinator reaches is cheaper than what we chose, but it
cannot tell two neighbours from two unrelated hosts, nor a whole copy from a stale one. So a standby relays the leader's own heartbeats, and the reports are judged by the rule that promotes a copy. Only this option was built.
A degraded leader now hands over only to a standby that can read as many segments. If that one can write fewer, it hands the leadership back, and only the doubling wait between handovers for degradation damps this.

## A write as its role goes home

The leader used to switch primaries on a report, up to 100 ms old, that no transaction was under way. After 30 s of overlapping writers it rolled the young ones back on purpose. Retrying cannot repair either, since a
transaction's earlier statements and a COPY's data are gone. Moving unprepared work to the new primary would, and is far more machinery. But the leader routes every write itself, so it needs no report: see `protocol::WriteGate`.
The price is that new writers may wait 2 s in every 10 while a switchover is due, and that a long transaction keeps a role away from home.

The simulation now counts the writes that are lost as roles go home: none in 20 seeds, and some when writers are made to walk past the gate. At first four of its random seeds never came back into balance. Its network
drops proposals, and such a transaction stayed inside the gate for good. Raft tells a real leader the fate of every record, so the simulated leader now leaves the gate after its time-out. Having the real one leave on proposing was
rejected: a record that is superseded must be prepared again, and a mirror that was appointed meanwhile does not have it.

## Conflicting writers under the close

The review also saw such writers stall for 15 s with no fault. Four writers that update the same two tables beside 40 clients, on 10 million rows, showed why: the one that held the lock spent half of its
time queueing for admission, and the other three waited with it. Each line is three to seven runs, at a load average of 120 to 260, so only the share means much.

| A query whose locks others wait for | The holder's time in the queue | Slowest transaction |
| --- | ---: | ---: |
| queues like any other | 40 to 54% | 5.8 to 8.0 s |
| skips the limit of its class (14ff6b4) | 46 to 54% | 3.9 to 7.8 s |
| also goes before other long queries | 50 to 56% | 7.1 to 8.3 s |
| **also goes before other short queries** | 7 to 10% | 3.1 to 5.2 s |

The first two guesses were wrong because the updates were short queries. The rule is kept for long ones too, where only a unit test shows it. Writers of one table still take turns, so the wait grows with their number.

## Mirrors replaced in a circle

One transaction of the soak took 95 s. Four failures in a row each rolled it back, but its fourth try alone took a minute, and the log showed worse. One host was dead and every link was throttled to 12 Mbit/s. A segment
got five new mirrors in turn, dropped each after 2.5 s without progress, and spent the time between with none while they served their penalties. No commit of every segment was seen for 61 s. The checker missed it, because
it times a staged double failure only from its end.

Our first answer (951ea52) gave a mirror 10 s once two in a row had stalled. It cured the simulation and not the real case: in a short soak the fault was dealt twice, nothing committed for 64 and 65 s, and 7 queries gave up.
It has been removed. We then guessed that commits queue behind rows, or that the shorter keepalives break live connections. `--stalls every_link` stages the fault, and `ss`, `tc` and `nstat` on the leader's host showed neither.
No connection there timed out, and each of about 20 busy ones carried some 60 KB/s. Three clocks took that slowness for death:

| What was timed | What happened at 60 KB/s | Now |
| --- | --- | --- |
| A read of up to 1 MiB from another copy had 5 s | A manifest of 384 KB needs 6.4 s. The reply that was given up still crossed the link, ahead of the next attempt, so no later one could succeed either. Backfill failed likewise. | It ends only after 5 s in which no data arrives. |
| A mirror had to fetch 8 chunks in 2.5 s | None could, and each successor began with the manifest again. | That holds only while most other links are quick. Otherwise it is kept while it receives anything. |
| A site had 2 s to say that it was at work | The question queued behind 100 to 280 KB of rows, so live queries failed with "lost contact". | The question stays open while its link is sending. A plan or last rows that may be on their way get 60 s. |

Small files that a commit waits for also moved to the log's connection, away from the 1 MiB chunks of loads and backfill. That was not measured by itself.

| One run each | Before | After |
| --- | --- | --- |
| The scenario: longest time without a commit | 25.2 s | 10.4 s, most of it in the queue for admission |
| The scenario: roles changed, and statements run again, once the failover was over | 3 and 14 | none |
| The soak: time without a commit, in its two faults | 64 and 65 s | 23 and 17 s, of which manifests took up to 14.5 s |
| The soak: failed queries | 7 | none |

The soak is `python bench/robustness/faults --soak 2 --only 'pause_process coordinator|second_failure_in_backfill source$'`. The checker now holds that fault to 60 s from its first failure, and rejects the old record.
How long commits stop in the scenario depends on whether the manifests get through before the rows fill the link. On 2ae11d2 they did, and it failed only because 7 statements were run again.

Commits get a connection's fair share and no priority, and backfill does not yield beyond its rate. Marking packets would do nothing in a plain first-in, first-out queue such as this one, and backfill was about 4 flows in 20, so neither was built.
The price is that a query whose last message is really lost may take 60 s to fail on a busy cluster, where it took 10.

### A large manifest

With one connection's share, a manifest of several megabytes still held commits for minutes. Small files live in the log, so 8 MiB is easily reached.
`bench/robustness/large_manifest.py` pauses a mirror whose manifest is 6.6 MB, on a link of 12 Mbit/s that 20 other connections keep full.

| Option | First commit after the failure, one run each on a busy machine |
| --- | --- |
| One connection, as in release 0.1 | 184 s |
| **16 connections, in pieces of 128 KiB** | 25 s |
| Compress it | Not built. Its bulk is column files, which are compressed already. |
| Let a mirror take writes before it has the manifest | Not built. |

The last would make the wait independent of the size. But a commit would then be acknowledged while only one copy could apply it, and the argument in
[protocol.md](../docs/protocol.md) would have to be made again. So the wait still grows with the manifest: by proportion, it would pass 60 s on that link at 15 to 20 MB.
Until the cluster version is 2, the pieces are the whole chunks of 1 MiB that release 0.1 serves, which gains less.

## A link that dies after its partition has healed

An independent check on 6 VMs cut a host off for 7.1 s. Its roles went home 3 s after the heal, and half a second later a COPY and a
streamed SELECT got `40001`, 10.0 s after the cut began. The kernel doubles its wait between retransmissions, so it tries at 6 s and
next at 13. A link with rows in flight therefore stayed silent after the heal, was handed to new queries, and died at its 10 s limit.

| Option | Judgement |
| --- | --- |
| A limit just after the fifth retransmission | It works only while the first wait is the kernel's least, 200 ms. |
| Hand out no link that is backing off | The dialler cannot see that the other end is the one that waits. |
| **Cap the wait at 1.5 s** (`TCP_RTO_MAX_MS`) | Built. A healed link is working or closed before any role goes home. It needs Linux 6.15. |

My first test only watched for failed statements, and passed three times out of three without the fix, since on one machine it
missed the moment. It now also counts the connections that time out over 2 s after the heal: 12 to 14 before, and none in four runs after.
So the test shows the cause gone; the failed statement itself was seen only on the VMs.

    python bench/robustness/faults --stalls short_partition

## A full disk

One full disk used to fail small writes with `53100` until its roles have moved, which takes at least the 5 s for which a disk must have been unfit. That is by reading. The transaction is rolled back, as the code promises, but a
client that retries only on `40001` gives up. A copy cannot tell by itself whether every disk is full, so the leader would have to choose the code.
That is not a small change. The error names no segment, spilling shares its code, and the leader hears of a full disk up to 1.5 s later. A load that is too large also fills one disk first: given `40001` it would be repeated
for ever, and made to wait it would keep the disk full and drive the roles off it. The code could be chosen safely only after the rollback has freed what it can.

The smallest writes have since been mended without the leader. Data files leave the last 32 MiB to the logs, so a write that is kept wholly in the log (under 64 KiB a file)
did not fill the disk. Its prepare waits up to 10 s for the next epoch. It then commits with a new mirror, or gets `40001` if the primary was the one replaced.
In `--stalls one_disk`, release 0.1 gave `53100` 631 times, and this gave none. A write with data files still gets `53100` at once.
