# The archive

## The problem

The only backups were `pg_dump` and a stopped cluster, and mirrors copy a mistaken DELETE faithfully. Four things are wanted: an archive, restore to a moment, undo, and a second site.
The target is 192 segments of 1 TB, a commit each second for 35 days, and 256 MiB for each segment's process.

Files are immutable, the manifest knows the commit that added or removed each file and each batch of deletes, and one number orders all commits.
So history is a list of such events, plus each commit's time and DDL.

## The options

Only the last was built. The figures are arithmetic, not measurements.

| Option | Why not |
| --- | --- |
| Hold the horizon back for 35 days | A manifest takes 600 bytes of memory for each file, and writes stop at 149,000. Three million commits do not fit. |
| Ship each copy's log | A log is rewritten at checkpoints, differs between copies, and holds write sets that never commit. Each failover would have to splice two. |
| An object for each commit and segment | 580 million objects in 35 days. |
| A whole manifest every minute | At 21,000 files of 48 MiB and a few KB of zones each, some 60 MB for each segment each minute, and no moments in between. |
| **Rounds that read a range of commits out of the manifest** | |

Every ten seconds the leader asks the primaries what the commits since the last record did. The manifest is a function of the chain and the horizon, so any primary gives the same answer,
and a failover needs no hand-over. Nothing is added to a commit's path but one small item in the coordinators' state, which has its time and its DDL.
The leader then writes one record, conditionally. That is the archive's commit point.

At the target that is 302,400 records of about 4 KB, and a small manifest for each segment that changed in a round: 58 million if all always do, or 19 writes a second for the cluster.
A base every 2,160 records bounds a restore's replay, and costs about 8 GB for each segment in 35 days. A moment is found by bisection, in 19 reads, after one listing of the log.
Memory holds one segment's live files, a manifest or two, and a few parts of 5 MiB. The leader holds the names of one base's worth of manifests, about 10 MB.

## Decisions

**The hold is in the Raft log, and has limits.** A pin in the leader's memory would be lost in a failover, and with it the times and the DDL. The limit on disk starts only after 30 seconds.
Without that, dropping a large table would always make a gap at exactly the moment that somebody will want.
A first copy of 1 TB may outlast any hold. Files that were sent stay sent, so each attempt is shorter, until one fits.

**Files of long transactions go early.** A load of 6 TB is 31 GB for each segment. Sent after its commit, it would put the archive many minutes behind.

**One writer.** The cluster's id is not enough, because a copied folder or a reused configuration file has it too. Each record names its leader's term and nonce, and a leader adds a record
only after one that its own log knows. That is the test by which a segment's copy already detects a rewound log.

**The end of the log is marked.** Numbered records show a hole, but not a lost tail, so a restore of the latest moment would silently give an earlier one. One more small write in each round puts the last number in `latest`.
A deposed leader may set it back, which weakens the check until the next round and never raises a false alarm.

**Statements recognize an archive by its marker.** Refusing a place in the load folder or an allowed bucket is not enough: a link, a second cluster or a later change of the configuration gets round it.

**Pruning needs no count of references.** A base lists the transactions that were open. A file that is not in it, and whose transaction had ended, can never be named again.
So pruning reads one base and not 35 days of manifests, runs beside the writers, and also collects the files of failed rounds and of rollbacks.

**A restore is ordinary transactions.** The first plan was to rebuild folders and continue the old epochs and terms, on which file ids depend, and to reset the witnesses.
Giving each file a new id as it arrives avoids all three. Mirroring, failover and garbage collection then apply unchanged, and one table is the same as all.
Storages and sequences' generations are renumbered for the same reason. The progress moves with each step's commit record, so no step is taken twice.

**The command drives the restore.** If the leader went on by itself, a command that was killed and run again might find the cluster no longer empty, and could not tell that from a mistake.

**Fewer segments.** The hash is consistent, so only the rows of the segments that are gone move. Each remaining segment reads all of those, which is simple and multiplies the reads by their number.
A large cluster should instead restore each such segment onto one, and redistribute from there. That waits for the motion that spreads rows onto new segments.

**Folders go through `object_store`**, with its flushes on, on a runtime of their own. A request that is given up on keeps its place among eight, so a hung folder costs eight threads and no more.

## How undo was to sit on it

The plan was to run the same rounds into a second, local sink, with bases and increments in each copy's folder. [Undo](undo.md) was built as a log that runs backwards instead, and that page says why.
What it kept of the plan is that a clone is a restore whose `download` is a hard link under a new id, which keeps the rule of pruning true.

## How a follower was to sit on it

This was the plan. [What was built](second-site.md) differs in how it names files and storages, and in the fence.

A follower is a restore that goes on. After the base it applies each record's increment as one transaction, with the record's DDL, so each read sees the snapshot at the end of some record.
Changes name a file by its position in its storage, so a follower of the same shape needs no map of file ids, provided that it keeps the order. It needs a map of storages in its log, and a write that removes a file.
Its lease is a restore's, moved on at each base.

To be promoted, it writes a fence as the next record. The conditional write settles the race with the old leader, and that one already stops archiving at a record that its log does not know.
It must then also refuse writes. The last record's `until` bounds the loss, which is why an idle cluster writes one every 40 seconds.

## What failed

A segment keeps the replayed listing between the steps of a restore. That cache was first keyed by the manifests and the commit, so a second table of the same moment got the first one's files.
It is now keyed by the staged storages, which no two restores share.

## Measurements

There is one, of a development build on a busy machine, with everything in the page cache: 1.07 GiB on two segments, with every process killed during the first copy.
A segment's peak resident size was 51 MiB before the copy and 68 MiB after it. The restore took 2.1 s, and peaked at 74 MiB.

`archiving.py --rows 30000000 --via sql --decks 3` was later run once, on a release build and an idle machine of 32 cores. The close kept 95.3% of its rate, but its two runs without an archive differed by 4%.
A backup of 510 MB reached 92% of a plain copy's speed, and a restore 68%. Both took half a second or less, so they say little.

At 100 million events, 124d661f restored 1,683 MB in 1.41 s, which was 65% of a plain copy's speed. A restore ended by waiting for the timeline's first page, which a task wrote at its next check, up to 250 ms later.
It now writes that page itself, and took 1.17 s. [The next section](#speed-against-a-plain-copy) has the figures. Fetching several files at once was not tried.

## Speed against a plain copy

`python bench/benchmarks/archiving.py --rows 100000000 --via sql` gave these in single runs of release builds, on an idle machine of 32 cores.
The archive was a folder on the cluster's disk, and all reads came from the page cache. No bucket or real link has been timed.

| | Result | Against |
| --- | --- | --- |
| The close while archiving, with `--decks 15` | 274,000 queries an hour | 267,000 before, and 265,000 after |
| A first backup of 1,683 MB | 0.53 s | 0.52 s to copy and flush the same files |
| A restore to the same shape | 1.17 s | 1.00 s to do that twice, as for a primary and a mirror |

## When a transfer is slow

If one host cannot write to the archive, its segments' mirrors write there, and a leader on it hands over to a standby.
A transfer of up to 5 MiB may take three minutes, and the limit is four times as long after each transfer that passes it.
A read from a bucket may take three hours, as long as bytes keep coming.
A request that a bucket has not answered after 30 seconds is sent again, and the first answer counts.
After a gap, only the files that the archive lacks are sent.

A file in which the same block is damaged on both copies is archived as it is, so that it holds up nothing else.
Before a rollback, it is the leader that reads the lost segments' files to check them.
`verify --segment N` refuses an N beyond the last segment of which the archive has anything.

## The format in full

| Object | Holds |
| --- | --- |
| `archive` | The id of the cluster that writes it |
| `log/N` | Record N, counted from 0 in twelve digits |
| `latest` | The number of the last record. It is replaced after each record, before `backup` returns. |
| `manifests/N/SEGMENT-CHECKSUM` | About 1 MiB at most of the changes to a segment's files, for record N |
| `manifests/N/catalog-CHECKSUM` | The whole catalog, if record N has a base |
| `files/SEGMENT/ID` | A column file, byte for byte. Its length and CRC-32 are in the manifest that adds it. A file of up to 64 KiB may be inside the manifest instead. |
| `files/SEGMENT/ID.damaged` | What was left of a file that was damaged on every copy. It is read only if the file itself is missing. |
| `floors/N` | Nothing. The records before the highest N have been given up. |
| `leases/N-CLUSTER` | Nothing. That cluster is restoring from the base in record N, or following from there. |
| `probe` | Five bytes, with which a host tries whether it can write while the archive is failing. It is deleted at once. |
| `fence` | The id of the follower that was promoted, and when |

The first five and the last are *sealed*: the eight bytes `LLARCHIV`, the format version in two, one CBOR value [with numbered fields](../docs/formats.md), and the
XXH3-64 of all that in eight.
The version and the checksum are little-endian, and `CHECKSUM` is the same number in hexadecimal.

| Field of a record | Meaning |
| --- | --- |
| 0 `number` | N |
| 1 `writer` | The term and the random nonce of the leader that wrote it |
| 2 `version` | The cluster version |
| 3 `through`, 4 `until` | The commit and the moment of the snapshot at which it ends |
| 5 `last_base`, 6 `gaps` | The latest record with a base, and the count of gaps, up to this record |
| 7 `increment` | The commit at which the record before ended; each commit since, with its time and its DDL; and the manifests of their changes. It is absent in the first record, and after a gap. |
| 8 `base` | The checksum of the catalog; manifests that add every file of the snapshot; and the transactions that were open. There is one at least every 2,160 records. |
| 9 `fenced_by`, 10 `has_staged` | The follower whose fence the cluster had seen, if any, and whether it was restoring a table |
| 11 `keep_history` | For how long the cluster kept [history](../docs/undo.md), unless that was the default. A restored cluster or a follower takes it over. |
| 12 `history` | For followers, the purges, the dropped tables and what a lower `keep_history` erased since the record before, or with a base all that the cluster remembered |
| 13 `setbacks` | Up to 100 stretches of moments that cannot be restored, because the clocks were set back and showed them twice |

A manifest is a list of changes. Each has a storage, a file's id, that file's position in the storage, a commit, and an event: added, rows deleted or removed.
A snapshot is the last base before it, and then each increment's changes up to its commit.

Objects that no record names mean nothing. The declarations are in `crates/archive/src/format.rs` and `crates/storage/src/format.rs`.
