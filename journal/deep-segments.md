# Deep segments: the files of 417 GB, years of commits, and a cold disk

80 TB on 192 segments is 417 GB each, or 9,000 full files. We cannot store that, so `bench/benchmarks/depth.py` tests what it implies. All
figures are from single runs on one 32-core machine that was heavily overloaded (load average 100 to 300), on 3 hosts x 1 segment with
256 MiB each. Times show the sizes of effects and no more. Every answer was checked.

## What grew

These were found by reading the code, and sized by arithmetic.

| Held in memory, or done | Grew with | Now |
| --- | --- | --- |
| A zone for each column of each file | files x columns: 6 MB at 20 columns, 58 MB at 200 | paged |
| Bitmaps of deleted rows | up to a bit for each row | paged, once the horizon has passed them |
| A look at every file in each heartbeat, and so each commit, during the hour of scrub or backfill | files | a count that may be stale, but only on the safe side |
| A pass over a table's files for each commit, conflict check and replayed record | files | an index |
| Files, if loads leave them just over the 4 MiB below which they are merged | 106,000 for 417 GB | 16 MiB in a table of 256 files or more: 27,000 |
| Compaction of a wide table's full files that weigh under 4 MiB, which yields as many again | for ever | full files are left alone |
| Text logs, which were set aside only at a restart | uptime | set aside at 16 MiB while running |

There were three ways to stop the manifest growing. Only the last was built.

- **Zones from the footers.** They are there already, but pruning by date would then open every file.
- **The whole manifest in a tree on the disk.** Nothing would grow at all. But a commit is applied while answering a heartbeat, which must not wait for a disk.
- **Page what is large and never changes** (`memory/src/paging.rs`, `storage/src/settling.rs`). The first 2 MiB stay in memory. The rest goes to a nameless
  file, which the kernel caches and which is rebuilt from the log at each start, so it needs no flush and no recovery. A commit touches none of it: conflicts are
  only ever with deletes that are newer than the horizon.

## Many files

`bench/benchmarks/depth.py files` gives one segment real files of 20 columns, with footers and sketches, but 8,192 rows each. So their footers are far shorter than those of full files.

| | 100 files | 9,000 files, 2,000 tables, 20 million deletes | 27,000 files | 190 files, 400 million deletes |
| --- | --- | --- | --- | --- |
| The segment's log | under 0.1 MiB | 15 MiB | 6 MiB | 239 MiB |
| Stop and start the cluster, until a commit | 0.3 s | 0.7 s | 1.2 s | 1.5 s |
| Resident just after that, freed pages included | 25 MiB | 44 MiB | 46 MiB | 113 MiB |
| Plan a join: first, with statistics; median | 36; 0.7 ms | 82; 0.6 ms | 256; 0.4 ms | 38; 0.6 ms |
| Find one row | 1.6 ms | 15 ms | 55 ms | 1.9 ms |
| Update one row | 9 ms | 29 ms | 70 ms | 11 ms |
| Commit to another table during the scrub | 6 ms | 8 ms | 8 ms | 8 ms |
| Kill the primary's host: until a read | 4.0 s | 4.0 s | 4.1 s | 4.0 s |
| and then until a commit | 0.2 s | 0.3 s | 0.5 s | 3.0 s |
| Copy to the new mirror | 0.8 s | 88 s | 178 s | 7.9 s |
| The old copy returns, until healthy | 2.5 s | 2.7 s | 3.8 s | 6.3 s |
| Largest peak of any copy, with 40 clients and compaction | 45 MiB | 138 MiB | 99 MiB | 193 MiB |

The columns are `--files 100 --tables 0 --holed-rows 1000`; the defaults; `--files 27000 --tables 0 --holed-rows 1000`; and `--files 100 --tables 0 --holed-rows 2000000000`.
Copying these short files is bound by their flushes. Full ones are held to 100 MiB/s, so 417 GB would take 70 minutes (extrapolated), with commits going on meanwhile.

## Years of commits

`bench/benchmarks/depth.py commits` loads, swaps and expires a day's rows 365 times, and then makes 400,000 single-row commits from 32 clients. A year of one a second is 31 million,
which we did not run: the evidence is that everything levels off. Each figure is the largest among the processes, in MiB.

| After | Data files | Segment's log | Coordinator's folder | Resident copy | Resident coordinator |
| --- | --- | --- | --- | --- | --- |
| night 73 | 50 | 0.0 | 0.1 | 57 | 39 |
| night 365 | 62 | 0.3 | 0.2 | 60 | 41 |
| 100,000 commits | 4 | 2.5 | 2.8 | 51 | 56 |
| 200,000 | 4 | 2.5 | 1.9 | 58 | 57 |
| 300,000 | 5 | 1.1 | 1.9 | 63 | 59 |
| 400,000 | 5 | 2.2 | 1.9 | 63 | 59 |

A segment's log is rewritten when its tail outgrows both its checkpoint and 4 MiB. The coordinators keep 1,200 entries or so, and the outcomes of the last 100,000 commits.
The text logs stayed under 0.1 MiB.

## A cold disk

`bench/benchmarks/depth.py cold` drops 1.6 GB of files from the page cache before a scan. We expected too little read-ahead, and found too much: a column's pieces are about 100 KB,
with the other columns in between, and this disk's kernel read-ahead is 8 MiB. Now that is off, and a reader whose read was slow asks for its own column's next blocks.
We time the read rather than ask the kernel whether it would block, because not every file system can say.

| Three scans of each | Kernel's read-ahead (`978d9ec`) | Ours |
| --- | --- | --- |
| 2 columns of 9, cold: read from the disk | 1,109 to 1,164 MiB | 257 to 261 MiB |
| and time | 0.75 to 0.81 s | 0.24 to 0.28 s |
| 9 of 9, cold | 1.30 to 1.34 s | 1.30 to 1.36 s |
| 9 of 9, cached again: processor time, in a second run | 1.35 to 1.50 s | 1.44 to 1.56 s |

No copy was taken for dead, since heartbeats have threads of their own. A neighbour's short queries waited no longer beside cold scans than beside warm ones, but here a
segment has 21 threads.

## Still weak

- **A file still takes some hundreds of bytes of memory,** and about 150 more in each running scan of its table. That is 20 MiB at 27,000 files. A segment of several terabytes would need a larger cap.
- **A scan with a filter reads every file's zones,** about 2 µs each once they are paged. Zones over runs of files would remove that.
- **Commits after a failover wait for the new mirror's manifest,** and that includes the bitmaps: 3 s for 239 MiB. From about a gigabyte of them we expect, but did not see, that
  rewriting and reading the log would outlast the leader's patience. That takes billions of rows on one segment, with deletes among all of them. Bitmaps as files, fetched behind the commits, would be the cure.
- Deletes that are newer than the oldest snapshot, and a transaction's own work, [are now paged too](bugs/updates-under-an-old-snapshot-make-a-manifest-that-no-copy-can-load.md). They still lengthen the log.
- A read that misses the page cache blocks its worker, which short queries feel where a segment has only two.
