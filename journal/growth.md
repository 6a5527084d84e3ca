# Growing and shrinking in service

## The problem

A table lay on the segments that there were when it was made, so a host that was added got no old row, and no new row of an old table. `retire` moved whole
segments, so 12 segments on 5 hosts left two hosts with three primaries, and every query waited for those.

The least that can move from *n* segments to *m* is (*m* − *n*) / *m* of the rows, which the consistent hash already gave. One unpartitioned table may have a terabyte on each
segment, so a table cannot move in one transaction, and nor can a partition.

Unless a section says otherwise, figures are from single runs on one 32-core machine with a load average of 100 to 220. Processor time and bytes can be compared. Rates show only large effects.

## Tablets, or re-hashing

Tablets would split each segment's rows by hash into parts that have files of their own, and move those whole. A move then costs only the copy, never loses co-location, and
can come from many peers. But 192 segments can be even on 240 only with many tablets each: with 16, a segment has 12 or 13, which is 2% over the mean at best, and four doublings
use them up. And their cost is paid every day. `bench/benchmarks/tablets.py` gives a segment the files of 1 TB in 3,650 daily partitions, with the same 4 million rows in each case.

| Tablets on a segment | Files | Primary's peak, of 256 MiB | A scan's processor time | A feed of 2,000 rows, on both copies |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 21,900 | 120 MiB | 338 ms | 6.3 ms |
| 16 | 58,400 | 130 MiB | 1,244 ms | 15.6 ms |
| 32 | 116,800 | 182 MiB | 1,732 ms | 12.4 ms |

The scan's time is nearly all the cost of opening files, so it is the floor under a look-up that cannot prune. A segment refuses writes at about 149,000 files, which 41 tablets
would reach with one such table. Every stored row would also have to be rewritten once, to get there.

Re-hashing decodes and encodes the rows that move, and then the files that they left. That is about one more load of the data, once for each growth. So it was chosen. Tablets were
not built, and partitions stood for them in the measurement.

## What a table is while it moves

| Design | Why not |
| --- | --- |
| A width for each partition, which is re-hashed in one transaction | One partition may be the whole terabyte. |
| Copy rows unseen, then switch all tables at once, and filter out the leftovers | Joins stay co-located throughout. But each delete must find its row's copy on another segment, and every scan must hash until the leftovers are gone. |
| Widen by one segment at a time | Each step reads all keys, and is still a 1/*m* share of the table. |
| **Rows may be anywhere, and new ones go home** | Chosen. The table is not co-located meanwhile. |

The last needs no new storage: a step is a DELETE and an INSERT in one transaction. Failover, the archive and old snapshots were right without a change. It also has a
simple end. Once the table is `Moving`, no write makes a stray, so one snapshot without strays proves the move done, and that needs no lock. Progress need not be stored.

A query now runs on as many segments as its widest table. Otherwise, adding a host made every table narrow at once, and each join that moved one side moved both.

### The window

A step must be bounded, and files come and go under it. Slices by file id would be stable, but would mix distant dates in each new file. So a window is a range of positions among each
segment's live rows, and the cursor advances by its length less the most rows that left any segment. It can miss rows when others delete behind it. The next survey finds those.

### The order of the moved rows

A new segment gets a thin sample from every old one. These are the sizes of `shipment_event`, with 10 million rows, after going from 8 segments to 12.

| Moved rows are stored | MB |
| --- | ---: |
| as they arrive | 145.0 |
| by their old row ids | 150.9 |
| by the two columns whose zones are narrowest | 128.5 |
| (loaded on 12 segments) | 130.9 |

Row ids were a wrong guess. A parallel load leaves different ranges at the same position on each segment, and that sort interleaved them row by row.

### Giving space back

Compaction leaves a file alone until a quarter of it is deleted, and a fifth leaves from 192 segments to 240. The first version ran VACUUM's steps afterwards. Those prefer small files, which three writers
kept supplying, so it took 23 s over two tiny tables and ended only by its limit on rounds. It now rewrites just the files that are older than its start and have lost a twentieth.

## Shrinking

The hash can give up only its last segments, whichever host retires. So their rows leave, and the retiring host's copies take their places: twice the least movement, though half is plain copying.
Removing the emptied segments would let a number mean two things to old snapshots and the archive. They stay as spares, which cost two idle processes each.

A plan moves one home of a segment, which can leave a host with three primaries and one mirror. Trading roles along a chain of segments evens that out, and moves no data.

## What the faults found

`faults --growth` lost rows in its first run. A check of a foreign key can run at a later snapshot than its tables were bound in, so plans are fitted to the snapshot's catalog. That went by a table's id.
But EXCHANGE PARTITION copies a new, wide table into a narrow one under the new table's id, so its rows were stored beyond the segments that are read. It now goes by storage.

The same run never finished a move: partitions changed several times a second, and each step demanded an unchanged table. A step now depends only on its own partition. For that, a table that is attached
during a move is copied unless its rows are at their homes.

## Slots for spare segments

`retire` stopped with "could run out of slots" in the fault checks, and a host that was cut off got the blame. A test of that guess found no such refusal in a cluster that had never shrunk.
The cause was the spare segments. Seven hosts have 28 copies, and four hosts have 32 slots, so no host's copies could be replaced. A cut-off host probably makes the plan less even, and the refusal come sooner.

Spare segments cannot go while history needs them, and a slot is a port, in a range that firewalls and neighbours on loopback have fixed. But four ports of that range serve only clusters of two hosts, so a retirement makes slots of those.
And a plan that the answering hosts cannot hold now counts on the silent ones too.

`faults --growth --only cut_host --faults 6 --clusters 1` gave the refusal at its sixth fault. With the change it did not get that far, at a load average of over 200. A retirement took 272 s where 240 are allowed,
and for 112 s of that one primary waited for a gap between writers, some of which stayed open for 40 s. A mirror can take open transactions over, so a switchover off a retiring host need not wait for ever. That is not built.

The writers of 40 s were [calling `setval`](sequences.md#setval-of-a-new-sequence). But the others had medians of 1 to 3 s, and a drain began only if none was older than 2 s.
A forced switchover would break the promise that it costs no write. Commit 7f7841f6 doubled a drain after 20 s of waiting and again after 40 s.
That lets writers of 6 s through in a unit test. But beside 15 writers that queue for rows, `rebalance` gave up after 200 s both without it and, at a load average of over 400, with it.
It made writers wait longer for no gain that was seen, and was removed.

## A gap between long writers

Three writers of 4 s, out of step, held off a drain until it gave up after 150 s.

| Design | Outcome |
| --- | --- |
| Switch over beneath open transactions, as a failover does | Nobody waits, however long the writers. But a lone statement is not mirrored, one with effects is not run again, and a transaction outlasts only one change of members. Each would get 40001, and a drain promises none. Not built. |
| Longer drains for every switchover | After each failure, writers would stall again just so that a primary could go home. |
| **Longer drains while a command asks for them** | Chosen. The same drain ended after 11 of those transactions, and rolled none back. |

The limit is half of the time for which that switchover has been blocked, so a transaction that merely stays open is always too old to start a drain. The allowance is in the leader's memory, and lapses 10 s after the command dies.
A client that commits on one connection only after it has begun on another still leaves no gap, however long the drain. Only transactions that outlive their leader could mend that.

## Writers that overlap

A move began under an exclusive lock, and gave up on that after 2 s. Loads that overlap held it off for ever. Waiting longer would stop every feed for the length of a load.

After that wait has failed, the table now changes state under a lock that only DDL conflicts with, and the mover waits for the transactions that held a lock on it then, as an online change of schema does.
Going straight to the new width would be wrong: an open writer checks a key only on the segment where it put the row, and a new one puts the same key elsewhere. So the table first becomes `Moving` to the width that it has.
The exclusive lock is still tried first, since under it no open REPEATABLE READ writer fails.

## At 100 million events

`growth.py --rows 100000000` ran three times on an idle machine of 32 cores. The aims were 70% of the close's rate during a move, and the rate of a loaded cluster after it.

| | Growing | Shrinking | At the end, of the loaded cluster's rate | Cores at work then |
| --- | ---: | ---: | ---: | ---: |
| 124d661f, `--seconds 12` | 77% | 64% | 73% | 23 |
| 124d661f, `--seconds 30 --faults` | 61% | 62% | 64% | 22 |
| 0743f936, the same | 68% | 71% | 88% | 28 |

The first guess was that moved rows prune worse. But a query took about the same processor time, and cores were idle. A copy's threads were the cores over the machine's primaries, rounded down: 32 / 12 gave two, where the loaded cluster had three.
The share is now rounded up. The last row has other changes too, which sped up both clusters.

Both aims are still missed. The newer copies now have three threads against four, which probably explains the end, but no run has had equal numbers. That needs a pool that follows the layout, and matters only where hosts share a machine.
A move at the default throttle of 50% adds about a third to a query's processor time, which leaves 76% before any fault. A lower throttle was not measured.

Then each copy's pool was made to follow the layout, without counting retired hosts. These are single runs of df6a4050, with `--seconds 30 --faults`:

| Throttle | Growing | Its seconds | On 6 hosts | Shrinking | At the end, of the loaded cluster's rate | Cores at work then |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 50 | 65% | 38 | 94% | 81% | 87% | 29 |
| 33 | 73% | 57 | 100% | 79% | 97% | 30 |

The default is now 33, which buys eight points for half as long again. Equal threads raised the rate on 6 hosts from 90%, but **they are not shown to have mended the end**.
The throttle should not bear on that, so 87% and 97% are two samples of one thing. In the first run the VM waited 22 processor seconds for its host, against 4.
A query costs the grown cluster no more processor time, so files and statistics are not the cause. The loaded one keeps all 32 cores at work, and why the grown one does not is unknown.

## What is left

- A narrow table that is joined to a wider one is redistributed too, though moving only the other side would do.
- Spare segments are never removed, so a cluster can shrink to about half before its hosts run out of slots.
- A large replicated table that is updated all the time keeps UPDATE waiting for one copy of it.

## Stages and figures in 0.5.0

| Stage | Locks | Queries |
| --- | --- | --- |
| It begins | An exclusive one, for one commit. It goes ahead of writers that are queued, and waits up to 2 s for the open ones, while new ones wait behind it. If writers that overlap leave no room for that, the table changes stage beside them, and each stage waits for those that were open. | |
| Rows move, a window of each partition at a time | That of a large UPDATE, on one partition, to commit. After a conflict, it is held for a few steps of about 0.3 s. | Joins and groupings redistribute the table, and a look-up by its key asks every segment. |
| It ends | One more commit | Co-located again with every table that has moved. |
| Files that lost a twentieth of their rows are rewritten | As for compaction | |

`bench/benchmarks/growth.py --rows 100000000 --faults` gave these figures in one run with `--seconds 30`, on a release build and an otherwise idle machine of 32 cores. A host was dead for 5 s of each move. No answer was wrong, none failed, and 42 were retried.

| | Seconds | Queries an hour | Of the rate on 4 hosts | Processor seconds a query | Writer's worst, s | Tables, MiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 4 hosts | 30 | 324,000 | | 0.350 | 0.3 | 1,604 |
| growing to 6 | 57 | 237,000 | 73% | 0.418 | 2.2 | 1,484 |
| 6 hosts | 30 | 322,000 | 100% | 0.324 | 0.5 | 1,484 |
| shrinking to 5 | 30 | 256,000 | 79% | 0.417 | 2.3 | 1,492 |
| 5 hosts | 30 | 315,000 | 97% | 0.346 | 0.6 | 1,492 |
| loaded on 5 hosts | 30 | 326,000 | 101% | 0.363 | 0.6 | 1,605 |

So it ended at 97% of the loaded cluster's rate. A run with `--throttle 50` grew in 38 s at 65%, shrank at 81%, and ended at 87%, which is not explained.
Where hosts share a machine, each copy's threads follow its share of the cores as hosts come and go.
