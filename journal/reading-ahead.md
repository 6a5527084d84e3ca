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

## The design in 0.5.0

### How a scan reads

A scan takes a file in *stripes*: runs of 64 to 512 blocks, long enough for a column of one to fill a request of 512 KiB. A stripe
of a wide table is shorter, so that it has at most 8 MiB. What is cached is read at once. For the rest, the query yields its worker until the bytes have come.

| What | When it is requested |
| --- | --- |
| A column that most blocks have needed | Up to 16 stripes or 16 MiB ahead, across files, while the disk has room for more. Where requests are dear, a stripe's last is filled with the start of the next. |
| Any other column | When a row first needs it, for just the blocks of the stripe in which rows survive. A gap is read through if that costs less than a request. |
| Footers, and the filters that a look-up asks | For the next 16 files at once |
| A dictionary | With its column, unless the rows are so few that a page for each costs less |
| Rows that are fetched by id | The blocks of up to 4,096 rows at once, across files until they cost 8 MiB, and the rest of the stripe if they are dense |
| A spill file | 512 KiB at a time |

Disabling the [rule](../docs/rules.md) `read_ahead` makes a worker read each block of a table when it needs it, outside the queue.
What a request costs is learned from the device's counters while reads queue: from 8 KiB where bandwidth is short, to 512 KiB where requests are. Without counters, or without the rule `learned_request_cost`, it is 64 KiB.
When its turn comes, a request shrinks to what is still missing. Where it is cached in short pieces, those are read again, so that it stays one request.
A read that could not be foreseen blocks its thread, and another thread takes that one's place among the workers.
Ledgerline asks what is cached with `cachestat`. Before Linux 6.5, and on a container's overlay, it uses `mincore`, which costs a little more.

### When the cache is too small

The kernel keeps what was read last, so a scan that is larger than the cache would evict everything and leave nothing for the next.
Once the kernel, for want of memory, has evicted bytes that a segment had read, that segment changes how it scans. Until then none of this happens.

| What changes | How | [Rule](../docs/rules.md) |
| --- | --- | --- |
| What stays cached | Reads are counted for each span of a column, of 128 KiB or more, and old counts fade. What would cost the disk most for its size stays, so where requests are dear, lean columns go first. A span that earns its place by single blocks is read whole. A scan evicts the rest as it goes, unless another will soon read it. | `scan_eviction` |
| What is read only once | A gap that was read through is dropped at once. A block that a fetch or a look-up read is dropped after about two seconds, or sooner if there are many, unless it had lately been dropped before. | `scan_eviction` |
| Where a scan starts | One that feeds an aggregate, a sort, a window or a join's build side goes to where another is reading its columns from the disk, and wraps around. | `shared_scans` |
| Which queries run together | When a long query starts, those that wait and read the same table, columns and dates start with it. Two such [convoys](convoys-and-staging.md) run at a time, each as large as fits in memory. Short queries are not held up. | `shared_scans` |

Each segment measures how much cache it has, so it follows a container's limit, other programs and spill files by itself.
Files of less than 32 KiB, dictionaries and key indexes are left to the kernel.
While reads queue at the disk, joins, windows and aggregates keep three times as many rows in memory before they spill, if the memory is free, and what they spill is compressed. What scans read is then [staged](convoys-and-staging.md#the-design) until they use it.
A scan whose rows go straight to a client, a `LIMIT` or an `INSERT` never changes its order. The journal has the figures, for [sharing](reading-less.md), for [requests and spills](the-cost-of-a-request.md) and for [wide rows](weighing-reads.md).

### Who goes first

Each process has one queue of reads, and keeps 2 to 32 of them under way. A small request counts as a fraction, by its cost. It halves that depth whenever a request takes 30 ms,
so the device's own queue stays short however many processes share it.

| Work | Its place |
| --- | --- |
| Commits, and the writes of loads and compaction | Straight to the device, behind the few reads that are under way |
| Queries | Roles [take turns by weight](../docs/sharing.md). Within a role, the oldest of the lowest [level](convoys-and-staging.md#the-design) goes next. One of a lower level may pass the depth by four requests. |
| UPDATE and DELETE | As a query that has read a thirty-second of what they have, since they hold locks |
| Long queries, and compaction's reads | Every fourth request is the one that has waited longest, so none starves. |
| A load's files | Read up to 16 MiB ahead, outside the queue. A load also gets twice as much of the workers' time as its role's long queries together. |
| Scrub and backfill | One request at a time, outside the queue, at [their own rates](../docs/operating.md) |

Waiting for a disk is not a sign of a bad estimate. It adds nothing to a node's time in EXPLAIN ANALYZE, and a query is neither
probed nor started again for it. While the cache is too small, a scan goes to the other copies only if its host has lagged for a minute.
