# Undo

## The problem

Mirrors copy a mistaken DELETE faithfully, and the archive answers only with a restore. Users want UNDROP, a table as of a time, clones and named snapshots, on a cluster that may have no archive.
A week must be kept by default, and 35 days of a commit each second, three million commits, must fit in a segment's 256 MiB. A commit must not get slower.

Three things have to be known about an old moment: which commit it was, what the catalog was, and which files and rows each segment had.

## Which files and rows

Only the last option was built. The figures of the others are arithmetic.

| Option | Why not |
| --- | --- |
| Hold the horizon back | 600 bytes of memory for each file. Writes stop at 149,000 files, which is two days. |
| The archive's rounds into a local folder, as [its page](archive.md) planned | A base every six hours is 8 GB a segment in 35 days, for tables that have not changed. The last ten minutes, which is what is mostly asked for, cost a replay of a base and up to 2,160 increments. Each named snapshot needs a base of its own. And the leader's rounds reach only primaries. |
| History as rows of a hidden table | It would be mirrored for free, but each round is a commit, and the obsolete files would still have to be named in memory. |
| **An undo log that each copy writes as its horizon moves** | |

The manifest is the present, so the past is the manifest with later changes taken back. Each thing that the manifest forgets is needed by one range of snapshots: a removed file from its addition to its removal,
and a delete from the file's addition to the delete. That one fact does most of the work.

- **Reading** takes the frames whose range has the commit. A chunk is sorted by the start of the range, so a reader stops at the first frame that began later. The millions of small files that came and went since are never read.
- **Expiry, purging, shedding and named snapshots** are one test: does any kept snapshot lie in the range? A named snapshot costs nothing when it is made, and later only what it alone needs.
- **No base** is ever written, so a table that does not change costs nothing.

A copy writes at most one chunk in three seconds, off the commit's path, and merges eight at a time. A data file is kept by a hard link in the chunk's folder. The file system then counts the references, which a patch's base needs, since many entries share it.

**Copies do not agree on chunks, and need not.** Any chunk has all that its range of commits made obsolete, so a rebuilt copy fetches whichever of the other's cover its gaps, and overlaps are harmless.
The one event without a commit number is a dropped storage. A copy therefore moves its horizon only together with the list of storages of that horizon, which puts the drop in the chunk whose range has it.

**A wrong answer is ruled out locally.** Each chunk's footer says for which snapshots it is complete, and the manifest says how far chunks must reach. A read checks both, and trusts no message.

**One full disk does not take everybody's history.** The first version raised the cluster's floor as soon as any copy shed. A stray file on one host would have cost a week of history on all. Now the floor rises only when both copies of a segment have shed, and a copy that has room again fetches back what it gave up.

## Which commit, and which catalog

Three million times are 27 MB, and DDL has no bound, so the Raft state cannot hold them. Files on the coordinators would need their own replication, rebuilding and scrubbing.
So the state holds a tail of 1 MiB, which is 32 hours of a commit each second, and the leader writes each full tail to segment 0 as a column file, with the catalog at its end. Five weeks are 25 pages.
An old catalog is one page and some DDL. Reverse deltas would need no catalogs, but one new partition would store the whole old table, 3,650 partitions and all.

## Clones

A clone could name the same file ids, since garbage is found by id. But the archive prunes a file that is in no base once its transaction has ended, and UNDROP would name one again.
So a clone gives each file a new id and a hard link, as an ordinary statement, and the record says where the link came from. The mirror links too, or else fetches as it would any file.
The price is that the archive stores a clone's bytes again, and that a rebuilt copy shares only the files whose origins it already has.

UNDROP keeps the table's oid. With a new one, the rows from before the drop would have stayed under the dropped table's grants, and a later REVOKE would have missed them.

## An idle snapshot

One idle REPEATABLE READ session stopped every writer, since the horizon waited for it. Now a copy reports when obsolete entries take a quarter of its spare room, and the leader has the older half of the transactions let go of their pins.
They read on from the undo log. Only the pin between statements is taken. A running statement may be resumed by its position in a list of files, and history lists them in another order.
A writer needs the manifest's entries to find its conflicts, so it fails with 40001.

## What went wrong

- A dropped storage's range first ended where its chunk did. So a snapshot that was named a second after a DROP kept the dropped table for ever, and a purge just after a DROP left its files. The horizon now stops at each named snapshot that follows a drop, and the purge of a dropped storage has no end.
- A patch adds a file and deletes from it in one commit, which no snapshot has to undo. A chunk took that empty range for something that it had left out, and refused moments that it had. The simulation of power cuts found it in its first run.
- The scrub read a chunk's frames but not its table of storages, where damage would have waited for a reader.

## Measurements

`bench/benchmarks/undo.py --commits 2400`, on four hosts of one segment that shared a machine whose load was about 200 on 32 cores. The coordinator's crates were not optimised. So the rates say little, and the processor time says more.

| Eight writers of single rows | Commits a second | Segments' processor time a commit | History a commit, on all copies | Largest peak |
| --- | --- | --- | --- | --- |
| History off, twice | 251, 178 | 2.32 ms, 2.34 ms | 0 | 47 MiB |
| History on, twice | 264, 196 | 2.16 ms, 2.23 ms | 491 B, 540 B | 48 MiB |

At 500 bytes a commit, three million are 1.5 GB in the whole cluster. Reading the table as it was 2,400 commits earlier took 20 ms.

A table of 100 million rows of two integers was cloned in 27 ms, and came back from the undo log in 34 ms. The work is a link for each file, and that table has few. One of wide rows, with thousands, has not been timed.

With 128 MiB a segment, 6,000 commits of 20 files each went on beside an idle snapshot. There is room for 85,000 files.

On a release build of 124d661f and an idle machine, `undo.py --rows 100000000` cloned that table in 10 ms, and brought it back in 11 ms.

`long_history.py --days 35 --writers 24` ran on that build, on a machine with a load of 150 to 400. After 30 "days", which are 2.6 million commits, history took 3.7 GB on all copies.
A segment had peaked at 79 MiB of its 256, and a coordinator at 153 MiB. After three days those were 74 and 142.

These have not been measured: the cost to the close and the time to rebuild a copy with a large history.
