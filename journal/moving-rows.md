# Moving rows: narrow once, widen once

## The problem

On `scattered` most large joins, groupings and windows move their rows, and many then divide them into buckets that spill.
`bench/benchmarks/floor.py` showed a deck reading 11.7 GB and moving 7.3 GB, at their widths in memory. At that VM's 7.6 GB/s for a copy
and 2.5 GB/s through loopback, that is 4.5 processor seconds. The deck took 65.6, or 14.5 times the floor.

A moved row was gathered by target, joined into runs, scanned for its range, narrowed, copied into a frame, sent, and widened a whole
message at a time. A bucket gathered it, joined it twice, and narrowed it again to spill it. All the copies but the last were at full
width, and so a buffer of a megabyte made messages of about 50 kB.

## What was chosen

**Rows are narrowed in the pass that sorts them by target** ([narrow.rs](../crates/packing/src/narrow.rs)), and stay so in a
motion's buffer, on the wire, in the receiver's inbox, in a bucket and in its file. That form is the one that was already sent, so no
format changed. Packing is a copy, unpacking is none, and a reader widens 4,096 rows at a time, just before it uses them.
Dictionary keys are integers like any other, and runs whose dictionaries grew from one another are joined without recoding.

**A motion has 2 MiB of buffer** in place of 1. A load keeps 1, for the sake of its order, and so does each leg of a relayed motion.

**A flush waits for all its receivers' credit at once**, and a long payload goes to the kernel beside its header instead of being copied behind it.

**A reader that fills a sink is not woken for each sender's last few rows**, but once, when all have ended.

## Measurements

All are processor seconds for a deck with 40 clients and no writer, over two decks, on a VM of 8 cores with 8 segments and 100 million events.
The same build varied by 10% from one minute to the next, with the VM's neighbours. So some runs also give the whole time as a multiple of the time
in the operators that did not change (scans, joins, aggregates, sorts, windows and expressions, by `perf`), which repeated to about 3%.

| | Seconds | Multiple | Task switches | Spilled MB |
| --- | --- | --- | --- | --- |
| Before | 75.5 | 3.85 | 152,000 | 1,292 |
| Narrow, 1 MiB | 62.7 | 3.37 | 112,000 | 993 |
| Narrow, 2 MiB | 62.1 | 3.13 | 86,000 | 1,134 |
| Narrow, 4 MiB | 56.9 | 3.14 | 79,000 | 1,200 |

Without the profiler, these changes took a deck from 67.8 s to 54.9, and from 72.4 to 60.4 with other parameters. A deck of `reconciliation`,
with 30 million rows, went from 223 s to 160, though its short queries' p95 rose from 2.2 s to 2.5. One of `kestrel` went from 42.5 and 42.3 to 36.0 and 37.7.

Gathering strings was then 6% of `reconciliation`'s time. It was meant to copy a short string as a fixed 16 or 64 bytes, but the compiler had merged
those cases into one call of `memcpy`. With one stride for each batch, and a dictionary's text hashed where it lies, it is 2.6%.

At 192 segments on the same 8 cores, with 20 million events, messages are too small for narrowing to matter: a deck took 123 s against 117 before,
and in another pair 147 against 143. Deferred wake-ups were then measured alone, by their switch, on the light queries with 4 clients. In three
alternating pairs the workers' task switches fell from 95,000 to 67,000, and all processor time from 38.5, 41.9 and 39.2 s to 34.0, 34.0 and 37.7.
What is left there is flat. The sockets' threads take 39% of it, a quarter of that to start jobs.

## Tried, and not kept

Each was run once unless it says otherwise, so only a gain of more than about 5% would have shown.

| Option | Result |
| --- | --- |
| Thin link-time optimisation | 48.3, 49.2, 53.1 against 48.4, 52.2, 52.6. A clean build took 286 s against 270. |
| Full link-time optimisation, one code unit | Not measured: the build was stopped after nine minutes. |
| Huge pages for the heap | 51.3 and 53.8 against 49.4 and 46.4. |
| A larger thread cache | jemalloc caches nothing above 32 KiB, whatever it is told. |
| jemalloc's coarser classes for large blocks | A multiple of 3.26 against 3.37, but it rounds large tables up, against the cap. |
| Slices of 10 ms, or 5 ms with the larger buffers | 66.1 against 65.9; a multiple of 3.33 against 3.23. |
| One worker thread; one socket thread; `SCHED_BATCH` | 64.3; 71.7; 67.1, against 65.9. |
| Buckets keep half of a query's share, not a quarter | A fifth less was spilled, and the multiple was 3.26 against 3.23. |
| Buckets gather 400 kB or 4 MiB, not 1 MiB | Multiples of 3.35, and of 3.22 and 3.10, against 3.23 to 3.25. |
| Two long queries of a class at once, not four | 63.0 against 65.9, and 63.5 against 61.6. |

The last also lowered the peak from 190 MiB to 155, and the short queries' p95 from 0.81 s to 0.63 and from 1.12 to 0.71. It was not kept
because two may not fill 32 cores, which was not measured.

I expected the scheduler and the allocator to give cheap gains, and neither did. I also took 200,000 page faults a deck for the
cost of purging. They are about what eight fresh heaps take to grow once, in a run that short.

## Not done

The aim was a third of the old cost, and this is far from it. By the profile, moving and spilling are still about a quarter of all time.
The first two points below were later [taken up](partitioning-once.md), and a buffer is now sorted as a whole.

- **Joining runs** is 3% of all time. It waits for memory, since a buffer has left the cache by the time it is flushed. Reading ahead took off only a quarter.
- **Partitioning once** for the network and the buckets was not built. Eight receivers of 64 buckets make 512 pieces of each buffer, about 4 kB each, and
  192 make pieces of a few rows. It would save one of the two sorts by target.
- **Text** with more than 1,024 values still travels spelled out, and is copied three times before it is sent.
- **Admission** still promises a query the memory of its fullest phase for as long as it runs, and the broker lends without regard to the work saved.
