# The hash join

## The problem

Forty queries of a dozen joins share about 150 MB in each segment, so a small join must cost kilobytes, and a large
one must finish on disk even when one key is larger than memory on both sides. Most of the rows that are probed
meet a dimension with dense integer keys, where hashing is wasted work.

Measurements are from one busy 32-core machine, 4 hosts x 2 segments of 256 MiB, and the close's data at 30 million
events. Processor time is the sum over the eight primaries.

## One code for each key, and three indexes

Integer keys are packed into one number by their ranges on the build side; any other key is hashed. That leaves one
probe loop and one treatment of duplicates for all types, and only the map from code to group varies. To compare the
maps, 30 million rows were joined to 30,000 on the same key multiplied by 1, by 30 and by 1,000,003, summing one
build column. The cost of the same query without the join is subtracted. Medians of 7:

| Index | Chosen when | Bytes | Nanoseconds a row |
| --- | --- | --- | --- |
| array | codes span at most 2 x the rows | 4 a code | 2.5 |
| bitmap with ranks | at most 64 x the rows | 1/4 a code | 4.6 |
| open addressing ([now by cache lines](work-per-row.md)) | otherwise | 24 a row | 7.9 |

The middle one exists because distribution makes dense keys sparse: one segment of eight has every eighth
`shipment_id`, and a filter leaves fewer. An array would take 32 bytes a row there, and the bitmap takes 2.
The thresholds come from those sizes, and were not tuned. In `dozen_joins`, six of the twelve joins held 4 kB or less.

Reasoned, and not measured against the alternative:

- A group's rows lie side by side rather than in a chain, so a key with many rows is copied rather than chased.
- A table in which two keys share a hash is built again with another seed. A probe row is then compared once, with its
  group, and a right semi join can mark a whole group.
- Build-side text leaves as a dictionary. Repetitive text is first reduced to its distinct values.
- Workers evaluate keys and fill run-time filters in parallel, but one thread builds the index. Segments already build
  side by side, and the cap keeps a table to a few million rows.

## Spilling

This is the first design; [large joins](large-joins.md) says how it has changed since.

Sixteen partitions. Each time the broker refuses, half of those still in memory go to disk. Afterwards a partition
that does not fit is split again, or else its build side is taken in chunks, whichever reads fewer bytes.

The first design also swapped sides for a large key. Chunks cover that case: if the probe side is small, reading it
once for each chunk is cheap. They also cover joins without keys, so there is no separate nested-loop join.

| Self-join of 30 million events | Processor | Wall | Peak resident |
| --- | --- | --- | --- |
| inner, on an integer, carrying text | 9.9 s | 0.9-2.3 s | 210 MiB |
| full, on computed text | 23.7 s | 2.2-5.0 s | 210 MiB |
| `EXISTS` on `shipper_id`, 9 million rows of one key on each side, with `<>` | 15.4 s | 2.1 s | 213 MiB |

## What went wrong

- **That last query at first ran past a 40 s limit.** A left semi join stopped at a row's first match, but the planner
  chose a right semi join, which tried every pair of the hot key. Each worker now keeps a list of the rows of a large
  group that are still unmatched. A residual that seldom holds is still quadratic in a key's rows.
- **A table's columns are held twice** while their pieces are joined, and at first that was not reserved. It was found
  by reading, after a recursive `UNION` took a process to 259 MiB by the same mistake: its hash set asked for memory
  after doubling, not before.
- We expected look-ups to dominate. In the first profile of the close they were 0.8% of processor time, and gathering
  columns by position (for joins, motions and sorts together) was over 6%. So a join that keeps every row once passes
  the probe side's columns on untouched, and since `60b2e02` a left join on a unique key does too.

## Still weak

- A finished table cannot give memory back while it is probed. A second large join in the same query then gets little,
  and spills more than it would need to.
- A range condition is only a residual: every row of the key is a candidate.
