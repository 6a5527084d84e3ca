# Reading ahead, and sharing the disk

## The problem

With a fifth of `scattered` cached, a request was 35 KB, and a worker blocked in each. A segment may have two workers, so short queries
queued for a thread behind long ones that were only waiting. That wait counted as work, so queries were recalled as misjudged.

The roofline: a disk of 500 MB/s and 2,000 requests a second is full only with requests of 250 KB. A flash drive at 3 GB/s and 0.5 ms needs 1.5 MB under way.

## What the kernel does

Linux 7.3, ext4 on a loop device that takes 128 pieces of memory in a request. Each call is for 1 MiB that is not cached.

| Call | Requests at the device | Processor time, µs | Note |
| --- | ---: | ---: | --- |
| `pread` | 2.3 | 556 | It counts as a use of each page. |
| `POSIX_FADV_WILLNEED` | 2.5 | 404 | It silently stops at 1,280 KiB. |
| `preadv2`, `RWF_NOWAIT` | 2.3 | 425 | It fails with `EAGAIN`, **and starts the read**. |
| `preadv2`, `RWF_DONTCACHE` | 2.1 | 889 | Nothing stays cached. |
| `O_DIRECT` | 2.0 | 222 | |
| `sendfile` to `/dev/null` | 17 | 1,095 | |

So a request is at most 512 KiB. `cachestat` of a cached mebibyte takes 11 µs, and copying it 206 µs.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where do the bytes go? | The page cache, so that queries share them and the cap is not touched | Buffers of our own: forty scans of two stripes each are over half of the cap. |
| How is a miss found? | `cachestat` once for a column of a stripe. Single reads ask only after a recent miss. | `RWF_NOWAIT` on every read, in b7c36918. It sends a small request ahead of the large one. And the fault tests hold up `pread64`, which tables would no longer have used. |
| What is fetched together? | The same rows of all columns, which are used as soon as they have come | A window for each column. By estimate a page that is used once lives half a second here, and a narrow column's window takes longer to use up. |
| Which blocks of a late column? | At its first miss in a stripe, the cursor tries the earlier filters on the other blocks. | Putting blocks aside until their bytes come, which needs a queue of selections for each filter, in order |
| Who waits? | Up to 36 small threads that hint and wait for the last byte. A scan yields. Any other reader hands its place in the pool to a new thread. | `io_uring`: a hint has no completion, and a read copies. |
| Who goes first? | Whoever has read least, with every fourth request for the oldest | The scheduler's bounded handicap. Once the queue is longer than the bound, it is first come, first served. |

Only the first column's designs were built, but for `RWF_NOWAIT`. The rest were rejected by argument.

## Islands

The first version asked for 360 KB at a time, and got 75 to 350 KB at the device for a query alone. With forty clients it got 47 KB.
The guess was that pages were evicted before their use, but a trace showed few blocking reads. A cursor copies 48 KB at a time, so two copies share a page.
That page counts as used twice and outlives its neighbours, and the kernel ends a request at each page that it has.
So cached runs of up to 128 KiB between missing pages are now dropped before a request.

## Figures

`cold.py BINARY scattered 30000000 --ratio 5 --decks 2`, with 40 clients, on a machine that was short of processors. Each is one run of under
90 s from an empty cache, with answers unchecked. The later rows also have the long columns of the new file layout, and none has shared passes.

| Disk | Build | Queries an hour | MB a query | KB a request | Short p95, s | Writer's worst, s | Restarts |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 500 MB/s, 2,000 IOPS | Before | 9,240 | 28 | 35 | 15.0 | 79 | 25 |
| | Stripes and the queue | 17,319 | 21 | 47 | 4.7 | 41 | 0 |
| | Islands, and urgent writers | 38,784 | 26 | 136 | 3.5 | 3.3 | 0 |
| 150 MB/s | Before | 16,578 | 33 | 36 | 4.2 | 22 | 11 |
| | Stripes and the queue | 25,423 | 22 | 63 | 3.4 | 11 | 0 |
| | Islands, and urgent writers | 17,877 | 31 | 142 | 4.9 | 7 | 0 |

Without the writer, islands alone take the first disk from 25,904 to 51,108, and the second from 36,199 to 32,651, since bytes are read again.
The rest of the second disk's loss is probably the writer's: it commits more often, and in this build each of its four UPDATEs scanned a whole column.
In one run that was looked at, 15 of the 16 slowest short queries began in the first two seconds, when nothing was cached. With all cached, the segments used 32 and 37 s of processor time
for 400 queries before, and 37 and 34 s after.
A run of six decks on the first disk gave 42,236 an hour with every answer right. Its short p95 was 1.6 s, and the writer's 4.9 s.

## Loads

A load's files are not read through the queue, since a folder that hangs would hold its threads. Hints of 3 MiB ahead were meant to outnumber a process's scans.
317 MB then loaded in 2.9 s alone and 13 s beside the close, at 150 MB/s. One reader feeds eight segments, so it competes with the scans of all their processes.
With hints of up to 16 MiB it takes 2.6 s alone and 7 s beside the close.

## Not done

The cost of a request is a constant. A disk that is short of bandwidth would do better with shorter islands and gaps, and the queue's timings could tell.
