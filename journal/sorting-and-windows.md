# Sorting and windows: one sort of 64-bit words, and tapes

## The problem

The close has a window over 3 million rows a segment in partitions of ten, and a running sum over one partition of 4
million rows, each with a few megabytes. An earlier survey measured 2.7 to 4.6 GB for such a partition in DataFusion. Two
implementations, one vectorised and one on disk, would have meant every function and frame twice.

## What was built

- **One in-memory sort.** Keys are reduced to the bits that their ranges need, and sorted as 64-bit words that also hold
  the row's position. Only ties look at more bits.
- **A merge that uses that sort.** It cuts every input at a common bound, and sorts the slices together, or passes one on
  untouched if it is alone. A tournament tree was not built; it would compare row by row even when the input is in order.
- **Tapes.** Sorted rows are cut into tapes of whole partitions: a batch in memory, or a file. Every function is written
  once, against positions on a tape.
- **Frames slide on two stacks**, with a state for each block on disk. That is constant time a row for `min` as for
  `sum`, and subtracts nothing. A segment tree would have to be as large as the partition.

## Measurements

    cargo bench --bench operators    # then a plain timing loop, which printed the best of three in ns a row

One thread, 4 million rows; nanoseconds a row, the best of nine runs, on 32 cores with a load of about 95.

| | 128 MiB | 8 MiB | 2 MiB |
| --- | --- | --- | --- |
| Sort random `bigint`s | 71 | 85 | 102 |
| Sort rows that are already in order | 17 | 23 | 23 |
| Sort names | 183 | 269 | 370 |
| Top 100 | 2.6 | 2.6 | 2.6 |
| `lag` in partitions of ten | 64 | 56 | 73 |
| One running sum, by three keys | 92 | 101 | 148 |
| `min` of the last 1,000 rows | 84 | 72 | 78 |

Memory matters less than expected: a sixty-fourth of it costs at most about twice the time, because spill files stay in the page cache.

## Sorting the words

Nanoseconds a word, for 48,000 words, the best of seven, from a throwaway harness around `sort/radix.rs`:

| | Uniform | Clusters of ten | Skewed |
| --- | --- | --- | --- |
| The standard library's `sort_unstable` | 15.6 | 13.9 | 15.6 |
| **Radix into piles, then `sort_unstable` on each** | 12.5 | **8.4** | **12.9** |
| Radix, then counting 15 neighbours each way without branches (`3f6d8b4`) | 12.9 | 12.1 | 16.7 |
| The same with 7 neighbours | **9.7** | 17.8 | 13.4 |

The guess was that mispredicted branches in the small piles were the cost. Removing them wins only when the piles are even,
and real keys cluster. `9329197` goes back. At 400,000 uniform words the standard library was slightly ahead (17.9 against 19.4).

## Small partitions with wide keys

In `scattered`, `dwell_time` has 2.5 million partitions of ten, whose ids follow no order. Three changes came from its profile. Partitions are
numbered by a hash table, so that the first digit has room for the sort key. Ties of up to 16 words are sorted by counting the lesser ones, in vector registers.
Sort keys that nothing needs afterwards are not gathered. The sort fell from 11.2% of the query's processor time to 8.3%, and the gather from 6.4% to 3.9%.

The aim was a third of the query's cost, and the sort could never give that. Putting rows into buckets takes 26%, reading them back about 6%, and the functions themselves 2%.
So the planned `lag` over whole batches with boundary masks was not built. Together with [cheaper buckets and motions](moving-rows.md), and with six clients
in two alternating rounds, `dwell_time` fell from about 6.4 processor seconds to 4.3, and `rebate_threshold` from 2.7 to 2.2. Most of that is the buckets' gain.

## Sorting strings

At first every string was replaced by its rank. That is ideal for a few distinct values, but hashes and sorts all of a
column of names before the real sort begins: 284, 349 and 492 ns in the three budgets. When a sample says that they are mostly
distinct, `c97936f` reads their bytes as numbers instead, after any common prefix: 177, 255 and 374 ns in alternating runs.

## A running total in pieces

This has since been replaced by [a general mechanism](range-partitioning.md).

In `rebate_threshold` one shipper has 3.7 million rows, which one worker sorted and summed while the cluster waited. The
pieces of such a partition could be shared between one segment's workers, but that helps 192 segments no more than 8. So `44d7873`
does it in the planner, with no new operator: the common keys' rows are partitioned by their day as well, and each day's total
of the days before is joined on. It reads the table three times in place of once. At 100 million events on 8 segments, in two
alternating rounds with a load of about 170 from other work:

| | Whole | In pieces |
| --- | --- | --- |
| Rows in the busiest segment's windows | 4,756,560 | at most 1,789,096 |
| Spilled there | 107 MB | at most 10 MB |
| Wall time, ms | 1,817 / 1,646 | 1,249 / 1,024 |
| Processor time, ms | 3,584 / 3,419 | 3,516 / 3,424 |

We expected to save processor time as well, and did not: the two further scans, the join and a broadcast of the shippers cost what
the merge and the tape had. It applies to `row_number`, `rank`, and running counts and exact sums, over a filtered scan, when the
first sort key is a column of integers, dates or timestamps and statistics show a partition of 250,000 rows.

## What is weak

At 100 million rows `rebate_threshold` costs 3.5 core-seconds, and its profile is flat. The largest item, at 8%, is joining
the runs of scattered rows, once for the motion and again for the buckets. What is left to gain is in making fewer passes.

- Input that is clustered by its partition key is scattered by hash all the same, unless it comes
  [straight from a scan](clustered-keys.md).
- A partition larger than memory that cannot be cut into pieces is written three times: to its bucket, as runs, and as a
  tape. One worker sorts and computes it.
