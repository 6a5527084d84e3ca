# Large joins and their filters

## The problem

An independent review found that joins off the distribution keys cost several times what DuckDB's do, and that one
run-time filter removed 0.1% of its rows where a quarter of the keys matched. `bench/benchmarks/joins.sql` has such
joins, of 19.6 million rows to 11.2 million, and its plans showed why:

- A filter had at most 512 KiB. Beyond about a million keys it gave up, and tested only their range.
- A filter on several keys was refused above a million rows, or on an estimate that assumes that keys match.
- Filters passed only from build side to probe side, and only to scans.
- A look-up in a table of 67 MB took about 24 ns despite prefetching, as far as a profile could tell.
- A join on one key or another tried every pair, unless all of its arms sought the same value.

All figures are processor seconds for one query, over all processes, on one VM of 8 cores with 8 segments of 256 MiB
and `scattered` at 50 million events. Six clients run the query at once. **The VM's speed varied by a fifth from one
minute to the next**, so only alternating runs, or large factors, mean anything.

```sh
.venv/bin/python bench/benchmarks/joins.py DIR setup
.venv/bin/python bench/benchmarks/joins.py DIR --disable large_key_filter
```

Two alternating runs of each build, before rows were kept narrow as they move. The last four queries are `scattered`'s.

| Query | Before | After |
| --- | --- | --- |
| `sparse_inner` | 3.25, 3.51 | 2.99, 2.67 |
| `text_inner` | 6.85, 6.41 | 5.61, 5.28 |
| `uuid_inner` | 7.01, 6.57 | 6.05, 5.74 |
| `text_full` | 7.17, 6.74 | 6.27, 5.83 |
| `text_anti` | 6.12, 5.73 | 5.60, 5.27 |
| `composite_self` | 3.34, 3.15 | 1.98, 1.98 |
| `text_quarter` | 3.72, 3.44 | 1.81, 1.87 |
| `both_filtered` | 2.16, 2.10 | 1.65, 1.43 |
| `scalar_selective` | 2.73, 2.86 | 0.95, 0.82 |
| `mark_selective` | 2.35, 2.48 | 0.90, 0.77 |
| `chain` | 2.81, 2.73 | 1.39, 1.40 |
| `unbilled_deliveries` | 0.71, 0.75 | 0.35, 0.32 |
| `dozen_joins` | 0.91, 0.84 | 0.88, 0.90 |
| `contract_accrual` | 0.63, 0.63 | 0.74, 0.64 |
| `receivables_aging` | 1.95, 1.86 | 1.86, 1.81 |

Six decks of the `kestrel` close, at 30 million events and 40 clients, took 53.9 to 57.5 processor seconds with the new
rules and 53.5 to 57.7 without.

## Filters sized by true counts

The small filter is made and united as before. Its builder now also hands out the 8-byte members that it can no longer
hold exactly, and they go to a spool, which spills. If the united filter is saturated, every site sees so. They add up
their members, take the least of what each can reserve, fill a bitmap or a Bloom filter of that size, and OR them in
pieces of 128 KiB. A small build side pays for no extra message.

Two other designs were reasoned about, and not built:

- **A filter for each destination segment** needs no census, and is built in the cache. But it is right only while the
  build side lies by the hash of the filter's keys. That rules out hot keys that stay, broadcast build sides and the
  source of a transfer, and each site would still hold all of the parts.
- **Reading the build rows again** needs no spool. But they may be on disk, at 30 bytes a row instead of 8, and the
  source of a transfer keeps no rows.

We guessed that testing a row would cost 5 ns. Against a filter of 8 MiB a text key cost 42, nearly as much as moving
the row, and `text_inner` gained nothing. Prefetching brought that to about 25, hashing included. So a filter that
keeps 57% is still little gain on text. One that keeps more than 85% rests for 64 batches at a time. Since a filter
can switch itself off, one on several keys is now always tried before a large motion, whatever the estimate.

A key that no scan has, such as `upper(reference)` or a column of a shared WITH query, is tested by an operator just
beneath the motion. A computed key is then computed three times: for the filter, the motion and the join.

## Filters that pass the other way

A `Prefilter` runs a part of the probe side a second time, for its keys alone, and filters the build side by them. It is
chosen after the join order, by estimates, so the search does not know what it saves. The large gains are where the
planner could not choose the build side: scalar subqueries, and EXISTS under an OR.

For an anti join the same operator makes the complement of an exact bitmap. In `unbilled_deliveries`, 58,675 rows then
move instead of 14.8 million. It needs integer keys whose range is at most 32 million. A Bloom filter cannot serve, since
a false positive would lose a row. In the `kestrel` close, whose events need not move, the same query went from about
0.6 s to 0.8, so it is now done only for rows that would move.

The first version had a mistake that would have deleted the wrong rows. A path inherits from its inputs which row ids
are still on their own segment, so the second reading of a table vouched for the first, which had moved. It was found
by reading, and a test of plans now fails without the fix.

## Partitions

A build side that does not fit is now split all at once, into up to 64 partitions, and not by halves. Their pieces stay
in memory up to a quarter of the query's share for each side. Halving remains for a probe side over eight times as
large. All workers join partitions. That should shorten a query on an idle cluster, and was not measured.

| Eight clients, two alternating runs | By halves | All at once |
| --- | --- | --- |
| `sparse_inner` | 3.06, 3.00 | 2.46, 2.80 |
| `text_full` | 5.26, 6.07 | 5.12, 5.60 |
| `text_quarter`, whose table fits | 1.65, 1.89 | 1.76, 1.94 |

We expected tables that fit the cache to make the join three times as fast. They do not. Look-ups fell from 24 ns to 13,
but in `text_full` splitting the rows takes 14% of the query and the spill files 15%, against 14% for probing and 4% for
building. So the first version, which partitioned every hash table over 8 MiB (`bd37252f`), lost on text. Now a table
that fits in memory is partitioned only if its rows are narrow.

## One key or another

The build side of a join without keys is indexed once for each arm of an OR. All of a row's matches are then found in
one step, so outer, semi, anti, mark and single joins work as they are. A rewrite into a union of joins would need the
preserved rows to be numbered, or both sides to be computed several times.

`or_left`, of 39,000 rows by 45,000, took 251 s by nested loop and takes 0.4.

## Still weak

- A join in which most rows match costs nearly what it did. The goal was a third. Its rows are still partitioned once for
  the network and again for the join, and a text key is copied with them each time.
- A join on one key or another broadcasts its build side, and a full join gathers both. If the build side does not fit,
  the probe side is read once for each chunk, which is still quadratic, though divided by the rows of a chunk.
- Every site holds the whole filter, of at most 32 MiB and a third of its query's share. That covers tens of millions of
  keys, however many segments there are.
- A filter that turns out useless has still been built, at over 10 ns a key.
- `dozen_joins`, `contract_accrual` and `receivables_aging` did not change. Their profiles are flat, or belong to grouping.
  Laying out a band's table in the order of its groups (`1bbce446`, which the figures above include) gained nothing, and was removed.
