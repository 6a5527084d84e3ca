# Clustered keys: finishing groups as the scan goes

## The problem

`dwell_time` and `receivables_aging` were a third of a deck's processor time. Each has a window or a grouping directly
over a scan, by an id in whose order the table is roughly stored. Each scattered 3 million rows a segment into buckets,
spilled 53 or 11 MB of them even when it ran alone, and read them back. No function stood out in their profiles: the cost was the
number of passes.

## The options

1. **Hash the key's high bits**, so that a batch falls into few buckets and is sliced, not scattered. It needs a guess at
   how many bits, and every row is still held until the input ends. Not built.
2. **Keep batches as they come, with their ranges**, and read them back by ranges. It would work on any input, but still writes
   a copy of what is already on disk with its ranges known. Not built.
3. **Ask the table's zones.** They are true bounds, so they can say before a row is read which blocks hold a range of keys.
   Built in `91b4218`: `columnar/src/scan/ranges.rs` and `executor/src/clustered.rs`.

A range ends where its own rows outnumber by 24,576 those that the next range would have to read again. So the cuts find the
seams if there are any, and the values are read less than twice if there are none. If any range would be [too long](#long-ranges), as
when the table is not clustered or one key is very common, the segment uses buckets as before. The number was reasoned from
the size of the cache and not tuned.

## Measurements

100 million events on 8 segments, one query at a time. Milliseconds of processor time over all processes, on 32 cores with a
load of over 100 from other work, where one binary's figures vary by 10 to 20%.

| | Buckets | Ranges |
| --- | --- | --- |
| `dwell_time`, one run after the other | 4,642 | 2,960 |
| the same, in other runs | 3,977 to 4,403 | 1,943 to 2,605 |
| `receivables_aging`, one run after the other | 3,875 | 2,120 |
| the same, in other runs | 3,483 to 4,503 | 1,652 to 1,902 |
| Spilled on each segment | 53 and 11 MB | none |

## Long ranges

At first no range could have over 262,144 rows. But a shipment's events lie some days apart, and a day's rows grow with the table. At 20 billion events on 192 segments, ranges needed 0.4 to 2 million rows.
So the rule never fired where it mattered most: `dwell_time` spilled 472 MB on each segment, and `receivables_aging` 60 MB.

A range may now be a quarter of what the operator is expected to hold, or a worker's part of that if there are over four workers. So a grouping with few groups never reads its blocks twice.
A window divides a long range into buckets of its own, and holds 16 bytes for each row of one range, not of the whole input. A grouping just fills its table, and overflows as any does.

| Option | Outcome |
| --- | --- |
| A bound that follows the query's memory | Not built. A range that is refused memory spills once, as the whole input would have. It still saves the second division, and writes over the last range's file. |
| Short ranges, each reading all the blocks that reach it | Not built: eight or more scans, where one is an eighth of the query. |
| A sweep in key order, which finishes what lies below a watermark | Not built. It would save the second reading, which is under 7% of the profile, and about half of the memory. It needs a store that is read while it is written. |
| **Long ranges, divided by hash** | Below. |

Two segments each had the rows and the disorder of one of those 192: 25.7 million events that are up to a million rows out of order, and 17.4 million invoice lines, up to 250,000. The queries are those of the close without their joins.
These are the segments' processor seconds for one query, with the rule off and on in turn, on a busy machine.

| | Buckets | Ranges |
| --- | --- | --- |
| The window, alone | 5.18; 4.95; 4.20 | 4.46; 4.27; 4.15 |
| The window, 8 clients | 4.32; 4.49; 4.33 | 3.39; 3.43; 3.19 |
| The grouping, alone | 2.48; 2.34; 2.36 | 1.60; 1.72; 1.75 |
| The grouping, 8 clients | 2.74; 2.75; 2.78 | 1.77; 1.64; 1.76 |
| Spilled on each segment, alone | 451 and 210 MB | none |

The buckets already had [spare files](reusing-pages.md) and [a second division](a-row-spills-once.md). It has not been measured at full size. Of the window's profile, scattering and widening are now about a fifth, and no function has over 8%.

## A wrong guess

The next profile had 9% of `dwell_time` in the kernel, under the sort's allocations. We guessed that jemalloc was clearing large
zeroed blocks by giving their pages back, and made the allocator write the zeros. Four queries, twice each, then took 77,000
page faults against 79,000, and 17.2 core-seconds against 17.9, which is noise. It was not kept.

## What is weak

- Only a scan with nothing above it counts. A join or a computed column between it and the grouping means buckets.
- Aggregates that sort (`string_agg`, `mode`) do not use ranges.
- The planner does not know of them, so it overestimates both the time and the memory of such a query.
- Every file's footer is read before the first row is, in one step.
