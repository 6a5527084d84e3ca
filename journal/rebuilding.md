# Rebuilding a copy

## The problem

A lost host has 8 copies of 417 GB, or 3.3 TB. They are rebuilt between 8 different pairs of hosts at once, so 30 minutes need 232 MB/s for each copy, which is under a fifth of a 10 Gbit link.
A copy was held to 100 MiB/s, and reached 11 MB/s on busy machines. It asked for one MiB, waited for it, wrote it, and flushed each file before it began the next.

## Several requests at once

A copy now fetches four files at once, each on a connection of its own with three MiB asked for ahead. That is 12 MiB of memory, and fills the target's rate up to a round trip of 50 ms.
The connections matter on a full link, which TCP shares out by those. Backfill also no longer takes turns with the large files that a commit waits for. The default rate is 400 MiB/s.

`bench/benchmarks/rebuild.py` loses one of four hosts beside 16 readers. These are single runs with 130 MiB in each copy, on one machine with one disk, whose 32 cores had a load average of over 200.

| Fetching | Limit, MiB/s | MiB/s of the four copies |
| --- | ---: | --- |
| One MiB at a time | 100 | 33, 38, 45, 46 |
| One MiB at a time | 400 | 36, 38, 43, 60 |
| Four files, three MiB ahead | 400 | 64, 75, 85, 92 |

So the higher limit gains nothing by itself, and the requests ahead double the rate. That is short of 232 MB/s. Whether separate machines reach it has not been measured.

A segment still has one source after a failure, since it has two copies. More would take [tablets](growth.md).

## A mirror without its manifest

A new mirror takes commits while its manifest is on its way, and could hold 32 MiB of them. After that, commits [waited](bugs/commits-wait-for-a-manifest-once-its-mirror-holds-32-mib.md).

Past 8 MiB, it now puts their write sets in its page file, and keeps only each one's label and the ids of its files. A commit is applied while a heartbeat is answered, which must not wait for a disk.
So a commit that is found on this *shelf* is only noted. A task brings it back with the next 4 MiB, and a later heartbeat applies them. A checkpoint copies from the shelf one part at a time, and a replay of the log shelves too.

Reading them back from the log would have saved a write, but a checkpoint moves every record, and adopting the manifest is one. In the reproduction, all 60 commits of 3,650 partitions now go through, where the fifteenth waited.

## On an idle machine

Those rates were the overloaded machine's. The same code, with 875 MiB in each copy on an idle one, gave 364 to 370 MiB/s, and 368 to 370 beside 16 readers, in one run each.
That is 92% of the limit of 400, and over 80% of a plain copy of the same files on the one disk that all four shared. So nothing was changed. A real link has still not been tried.

## Pacing and figures in 0.5.0

A rebuild gives way to statements, but never stops. It reads in chunks of 1 MiB, and five times a second it looks at both machines and their link:

| What it finds | Chunks on their way, for each copy |
| --- | --- |
| Room to spare | Up to 12 |
| Either machine's processors are less than an eighth idle | One for each eight of its cores. With two cores, one for a quarter of the time. |
| The source's scans are reading from disk, a flush has taken over 0.5 s, or the link has a queue of 25 ms | One |

`rebuild.py --mebibytes 8000` gave these, before rebuilds gave way to statements, in one run on an otherwise idle machine of 32 cores, where four copies of 875 MiB shared one disk and no real link.

| MiB/s for each copy | Idle | Beside 16 readers |
| --- | ---: | ---: |
| Rebuilt, with `backfill_rate` at 400 | 364 to 370 | 368 to 370 |
| A plain copy of the same files | 458 | 436 |

A lost host's 3.3 TB are eight copies of 417 GB, each rebuilt between another pair of hosts. At 368 MiB/s that takes 18 minutes, and a third of a 10 Gbit link. Thirty minutes need 232 MB/s.
Segments of 1 TB need a `backfill_rate` of 600 MiB/s for that. A machine whose processors are oversubscribed sixfold has given only 64 to 92 MiB/s.
