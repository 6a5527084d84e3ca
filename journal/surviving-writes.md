# Writes that survive a fault

A transaction's statements lived in one primary's memory until COMMIT. Losing that primary cost the whole transaction, and a COPY from a client could never be run again.
For a six-hour load that is the night's work. [protocol.md](../docs/protocol.md) has the argument for what replaced this, under 6 and 13.

## Two ways

**Replay from the coordinator.** Keep the statements and the client's data, and run the whole transaction again. It costs the segments nothing until a fault. But the work that is redone and the
coordinator's disk both grow with the load, to 3 TB a night. And the client has already seen each statement's result, so a replay must give the same one: it needs every statement's old snapshot, and cannot
allow `random()`. It was built only for a single COPY, where none of that matters: it is what the present code does if a round is as long as the load.

**The mirror follows.** A statement ends only when the mirror has its changes in memory and its files on disk. The files were on their way already, so this adds one round trip and no flush.
A COPY is cut into rounds, each a statement, and only a round is replayed from the coordinator. We chose this.
Other long writes [now have rounds too](writes-in-rounds.md).

    ledgerline up --dir DIR --load-folder FOLDER --detach
    python bench/benchmarks/mirrored_writes.py --dir DIR --load-folder FOLDER --runs 2 --blocks 800 --kill
    python bench/benchmarks/mirrored_writes.py --dir DIR --load-folder FOLDER --runs 3 --blocks 500

The machine had 32 cores and a load of 75 to 95 from other work, so waits are rough and processor time is the better guide. The cluster was 4 hosts x 2 segments.

| A primary is killed at 80% of a 5.4 GB COPY from a client | Seconds, two runs | The client's longest wait | Kept by the coordinator, at most |
| --- | --- | --- | --- |
| Replay the whole load | 68, 60 | 27 s, 24 s | all 5.4 GB |
| Mirror it in rounds | 41, 34 | 0.6 s, 0.8 s | 2 GiB, whatever the load |

The killed process restarts at once, so this leaves out the seconds that it takes to give up on a silent host.

| Without faults, median of three | Off: s | processor s | On: s | processor s |
| --- | --- | --- | --- | --- |
| 500 lone inserts, which run the same code either way | 5.04 | 3.52 | 4.86 | 3.60 |
| 500 of BEGIN, insert, COMMIT | 4.59 | 3.28 | 4.13 | 3.28 |
| 2,000 inserts in a transaction | 4.49 | 3.81 | 4.57 | 3.83 |
| 5 inserts of 2 million rows in a transaction | 0.50 | 1.59 | 0.55 | 1.61 |
| COPY of 3.4 GB from files | 15.3 | 41.1 | 16.0 | 41.8 |
| COPY of 3.4 GB from a client | 16.5 | 47.1 | 17.1 | **51.4** |

**A client's load is not free.** It takes 9% more processor time, about 1.3 s for each GB, in writing each piece to the coordinator's temporary file. Either design pays that, since a client cannot be asked twice.
It is done on another task than the one that cuts the stream, but would limit one stream to about 800 MB/s. The load rate on an idle machine, and the round trip on a real network, were not measured.

A round is 128 MiB for each segment because each round closes a file on every segment, and compaction rewrites files under 16 MiB. At 192 segments the coordinator keeps up to 48 GiB.
A round starts while the last is still being mirrored; that was reasoned, and not measured against waiting.

## What nearly went wrong

The first plan was only to keep the mirror's work when it is promoted. But then two primaries can each prepare one transaction. If the old one had bundled some tiny files and the mirror had not heard,
their write sets name different files for the same rows. The old primary would wake, see the commit in a heartbeat, apply its own write set, and report itself whole with a manifest that no other copy has.
Back as the mirror, it would also have kept its own, since a write set was known by its statements alone.

We tried to make the two write sets always equal, by having the coordinator name the bundles. That fails when the statement that bundled is cancelled, and it would make safety depend on every later change to how
a write set is gathered. Labels do not. With the check on them removed, it took 383 seeds for two manifests really to differ, which is more than a usual run has. So the checker compares the labels too, and catches that at once.

A primary that was killed used to get its role back as soon as it restarted, since it was whole and at home. It has none of the open work, so the mirror now comes first while transactions are open.

## The simulation

    LEDGERLINE_SEEDS=10000 cargo test --release -p ledgerline-protocol taken_over

At `ca03dd16` we ran 640,000 seeds, short of the million that was the aim, and 10,000 more after later merges. A million more, from seed 1,000,000, all passed at `32b27718`, with the stricter checks and the mending below; that took about 13 core-hours. None broke a rule of safety. It runs the real `Replica`, `WorkPosition`, `TenureHistory` and log, but models the store, with one file for each transaction.
`crates/storage/tests/store/takeover.rs` takes real stores through the same steps.

**Two of its checks were narrowed, and are strict again.** After a transaction had ended, a late call could bring back an old write set, or begin its work anew. Nothing read either, so the checks were
made to skip a transaction that a copy had let go of. An independent review held that to be the wrong way round. A copy now remembers which transactions have ended (`EndedTransactions`) and refuses their calls,
and the checks have no exception. With the refusal left out, seed 15 fails.

**Seven of the 640,000 failed to recover.** In each, the disks at both of a segment's homes were replaced within 6 s, and the segment was refused for good although some disk had every commit. Nothing was answered wrongly.
Each cause has a staged test in `lost_disks.rs`, since a seed means something else after any change.

| Seeds at `ca03dd16` | Why the segment stayed down | What mends it |
| --- | --- | --- |
| 132345, 214196 | A stand-in was whole, but the leader dropped it on reports from just before. | It takes only reports of the present epoch, and recalls a dropped copy that its host has kept. |
| 162281, 211794, 313670 | The first disk went back to a time when it had prepared the last commits, and the log had since forgotten their links. | A chain keeps its last eight links. A disk that has prepared more than eight commits and applied none of them is still refused. |
| 345149, 362405 | The same, but what stopped it was an outdated label. The copy had the right rows, and could not know that. | If a second primary was asked, the commit record has a digest of the write set. |

The digest made the check of labels useless, since an outdated label is now sometimes right, and two write sets really differed too seldom: a planted bug survived 5,000 seeds.
So a simulated primary now often bundles just before it prepares, unheard by its mirror, and that bug is caught at seed 16.

## A load that commits as it goes

This [survives the loss of the leader](inheriting-transactions.md), but not that of the session's own coordinator. For files there is `FILE_LOG`: each round commits with a row for each of its files in an ordinary table. Keeping that list in the catalog would have put
every file's name in the coordinators' log and memory for good. As a table it needs no new format, and an operator can query and prune it.
