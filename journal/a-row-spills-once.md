# A row spills once, and a bucket is finished in the cache

## The problem

A grouping or a window divides its input into 64 buckets, whatever its size. With ten times the rows, each bucket left the cache, and then its reader's memory. A window then wrote it again as sorted runs,
and a grouping as partial groups. So `dwell_time` cost 17 to 21 times as much for ten times the rows.

The machine and its noise are as in [reusing pages](reusing-pages.md). *Deep* is `scattered` with 90 million events on 2 segments. Times are the segments' processor time.

## The roofline

One pass can make as many partitions as its buffer holds blocks. A store spills 3 MiB at a time, so 64 partitions get blocks of 48 KiB, and 1,024 would get 3 KiB, which no disk reads well.
But the stored rows are narrow. Those of `dwell_time` take 16.5 bytes, and a sort makes about 55 of each. At 20 billion events a bucket is 400,000 rows: 7 MB as it is stored, and 22 MB in a sort.
So a second division needs no disk until a segment's narrow rows are 64 times what a reader can borrow. It costs one more hash, scatter and widening, which measured about 15 ns a row.

## The options

| Option | Outcome |
| --- | --- |
| More buckets at first, by the estimate | Not built: small blocks, short runs in messages, and a sender's 16 bits for targets. |
| Read a bucket several times, for a range of hashes each | Not built: its cost grows with the square of the depth. |
| **Divide a bucket again as it is read** (`rowset/bucket_queue.rs`) | Below. One queue serves windows and all three kinds of grouping. |

A bucket is divided if its reader would hold over 3 MiB, into parts of a quarter of that. A grouping judges by its earlier buckets. One with over three times the rows of the median has a hot key, and is left whole.

| Deep, in ms | Before all | Without `cache_sized_buckets` | With |
| --- | ---: | ---: | ---: |
| `dwell_time` alone, cap 160 MiB | 6,554; 5,608 | 4,577; 4,660 | 2,952; 2,773 |
| `receivables_aging` alone, cap 160 MiB | 2,081; 1,857 | 1,790; 1,884 | 1,305; 1,400 |
| `dwell_time` alone, cap 256 MiB | 3,328 | 2,834 | 2,866 |
| `dwell_time` and `rebate_threshold`, 4 clients | | 10,271; 9,875 | 10,191; 9,645 |

The lower cap stands in for a greater depth. With the rule, the two queries cost about the same at either cap.

**Wrong guess:** that the cache alone would pay for it. Where a bucket already fitted in memory, the cheaper sort only makes up for the scatter. The gain is the spill that is saved.

## A hot partition

A window's hot bucket is taken first, and any worker that has no bucket left helps to sort it (`sort/shared.rs`). Each in turn reads a whole run and then sorts it, so input that is nearly in order still merges for nothing.
Runs are numbered, so equal rows keep their order. The merge and the window's functions still have one worker.

| Wait and processor time, in ms | Without `shared_partition_sort` | With |
| --- | ---: | ---: |
| 500,000 texts of 1.9 KB, two fifths in one partition | 1,315 and 3,392; 1,180 and 3,447 | 1,008 and 3,193; 934 and 3,351 |
| `rebate_threshold`, deep | 359 and 1,275; 432 and 1,465 | 344 and 1,540; 361 and 1,541 |

In that table a worker helped before it took a bucket of its own, and `rebate_threshold` took 5 to 20% more processor time. The profile had the same shape, so busy cores probably slowed each other, but that is not established.
With only idle workers helping, a like query over 15 million rows took 1.88, 1.86 and 1.55 s with the rule, and 1.96, 1.64 and 1.65 without. The machine was too busy to compare waits.

At first a helper simply waited for the lock under which a run is read. But the reader may wait there for the disk, or for a turn at a preemption point. So helpers kept the pool's threads from other queries, and could have held the turn that it needed.
That was found by reading, and not staged. A helper now hands its place in the pool on after a millisecond, and tries again after fifty.

The last merge no longer copies keys that nobody reads. That showed no gain by itself. Long keys are still spilled whole.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| A band's limits take two or four bytes, and a reordered table's members are not looked up (`join/narrow_limits.rs`). | `contract_accrual`, deep: 624 and 924 ms to 557 and 574. |
| Uncoded keys become 128-bit tags once, and are hashed and compared by those (`rowset/tags.rs`). Large dictionaries are read with prefetching. | Their part of `skewed`, with all hashing of keys, went from 20.9% to 18.1%. `distinct_paths` went from 772 ms to 729. Half was expected: the misses in the dictionary remain. |
| A table reserves its states as large as its last ones. | Not measured alone. |

## What lost

- **Joining probe rows at once while they come one partition at a time** (`5835fb024`), so that a grouping's output is not stored again by the join above it. On a query made for it, it took 1,603, 1,592 and 1,699 ms,
  against 1,660, 1,622 and 1,688 without. It never fired in `customer_mart`, whose first join must track its build rows, and whose second has no motion directly beneath it, and so another hash.
  It could pay only with both of those mended.
- **Gathering a buffer's columns into pages by one order** (`f438ade60`), in place of a cursor for each target. In the deep deck, scattering took 6.1%; and gathering 3.9%, with 1.0% for the order and 1.1% to join the batches first.
  Alone, a four-byte value took 0.74 ns by cursors and 0.66 gathered for 128 targets, 1.28 and 0.57 with one hot target, and 1.40 and 0.70 for 12,288.
  Gathering only among 2,048 targets or more (`8458d1034`) took a row of five columns from 10.2 ns to 7.2 at 12,288 targets in one run, and lost in a noisier one. But a wide cluster relays its motions, and a leg has only about a thousand targets.
- **Finding each row's place once for all columns** (`51545328c`), and then copying the pages apart. In a loop by itself, a row of five columns went from 4.4 ns to 2.9 for 64 targets, and from 6.7 to 3.5 if keys came in runs.
  In a window over a scan, scattering with its counting went from 6.7% of the profile to 6.2%, and in a window over a motion from 7.2% to 7.1%. Finding the places cost most of what it saved, and they take four more bytes a row.

## All of it together

Processor seconds for a deck with 16 clients, the builds in turn. This includes the pool and the spare files.

| | Before | After |
| --- | --- | --- |
| `scattered`, deep | 38.0; 40.3; 39.9 | 30.6; 27.9; 29.1 |
| `marts`, 10 million rows | 55.5; 61.0; 57.6 | 47.8; 52.1; 59.4 |
| `reconciliation` | 18.7; 18.3; 19.0 | 17.6; 16.7; 16.7 |
| `skewed` | 14.5; 14.7; 14.4 | 14.1; 13.4; 13.8 |

`scattered` with 10 million rows, which hardly spills, gained 8% with each query alone. The aim was a half, and this is far from it. No function has over 7% of any deck now.
The largest parts are moving and storing narrow rows (8 to 16%), scans (12 to 22%), and the kernel (12 to 23%).
