# Aggregation: packed keys, a table that gives up, and sorting for the rest

## The problem

Nearly every query groups, and the groups are of two kinds. Most queries have a few dozen, keyed by text that came
through a join, and pay for every input row. A few have millions (`receivables_aging` has a million on each segment), and
have a few megabytes in which to do it. An earlier survey found other engines overrunning or failing on a third kind: one group
that is larger than memory, under a median, a DISTINCT or a `string_agg`.

## What was built

- **Keys become small integers.** A string is interned, and a dictionary position is looked up once and remembered. Each
  key gets a bit field as wide as its range so far. Up to 16 bits in all (more, when there are groups to fill them), the
  packed key indexes an array; otherwise it is hashed. There is no fallback to encoded rows: wider keys take more words.
- **A table's output is ordinary columns.** So spilling, moving and combining partial results are one mechanism, and no
  aggregate has a serialised state.
- **A partial aggregation watches itself.** Past 16,384 groups it grows only if at least one row in 32 finds an older
  group. If a full table removed less than an eighth of its rows, 16 times as many rows bypass it. These three numbers
  were reasoned from the size of the cache and not tuned.
- **A complete aggregation** is a partial one in each worker, 64 buckets, and a table for each bucket, recursively.
- **DISTINCT, ordered aggregates, percentiles and `mode` sort**, with the windows' machinery. The alternative, a set or a
  vector for each group, needs the sort anyway for the group that does not fit. It was not built.

## Measurements

    cargo bench --bench operators group    # then a plain timing loop, which printed the best of three in ns a row

One thread, 4 million rows, a count and a sum; nanoseconds for each input row, the best of nine runs. The machine had 32
cores and a load of about 95, and one binary's times varied by up to 80% between runs, so only large differences mean anything.

| Groups | 128 MiB | 8 MiB | 2 MiB |
| --- | --- | --- | --- |
| No keys (this is the cost of reading the input from memory) | 1.8 | 1.6 | 1.5 |
| 48, by two dictionaries of 100,000 strings and a year | 9.8 | 9.9 | 9.7 |
| 1,000 sparse integers | 5.7 | 5.6 | 5.7 |
| 200,000 integers in random order | 13 | 45 | 46 |
| 1.4 million, clustered, by two integers and a text | 65 | 61 | 130 |
| 1 million names | 136 | 132 | 277 |
| Every row its own | 66 | 121 | 123 |
| Medians of 3 groups, keyed by text | 193 | 215 | 304 |

On a cluster of 8 segments with 10 million events, 30 queries chosen to be hostile ran at once: 10 million groups, keys of
3 MB, a global median and mode, and windows and sorts to match. The four with a `string_agg` of about 90 MB or more failed with
53200 and the rest were answered. The highest peak of any segment was 229 MiB, of a cap of 256.

## What was tried

- **Distributing rows to buckets**, three ways: joining a megabyte of batches and fetching each bucket's rows (up to `3f6d8b4`);
  writing each value to its place (`92d3040`); and sorting each batch by bucket while it is in cache (`781c02d`). For the
  clustered case at 8 MiB they took 60, 61 and 64 ns, and for a window 67, 58 and 57. The third stays because motions
  and joins already use it.
- **Writing to a spilled bucket at once, taking the largest bucket first, and allocating states ahead.** Together, at 100
  million rows, in two alternating rounds: `receivables_aging` took 3.5 and 3.1 core-seconds against 3.6 and 3.0 without,
  and its wall time was worse both times. Not kept.

## Percentiles without sorting

A median of a million floats in three groups held 97 MB, and was sorted together with its text key. Selecting in memory would
need each group to fit. So `8617395` spools values with their groups' numbers, and narrows in on the wanted ranks with histograms,
in two or three passes and 256 kB of counters. Whether the groups are few is only estimated, so it goes back to sorting past 1,024
results. At 100 million events, in two alternating rounds on a busy machine, `customer_reach` went from 998 and 869 ms of
processor time to 670 and 651, and from 736 and 422 ms of wall time to 231 and 218. Over 20 million page views, Bazaar's
`speed_percentiles` went from 3,274 to 1,095 ms in one round; that build also had other changes, which were not told apart.

## A table of 20,000 groups is not cheap

The planner grouped `dwell_time` by facility before joining to the 2,000 facilities. That took 2,239 and 2,350 ms of processor
time, against 1,909 and 1,732 with `SET ledgerline.early_aggregation = off`: four aggregates are four arrays, and each misses the
cache. `295001a` charges for that by the group's width.

It also moved `history_by_industry` from grouping by day to extracting the year of each row, which was worse: 1,519 and 1,643 ms
against 1,360 and 1,355. Since `0826ec5` a date's field is worked out once for each day of a batch, and the new plan takes 1,313 and
1,316 ms against 1,435 and 1,403.

## Wrong guesses

A shortcut for runs of equal keys was meant for invoices, whose lines were assumed to be adjacent. They are not: the data
has a block of first lines, then a block of second lines. It is the table of 16,384 groups that catches them.

## What is weak

This is as it was first written. [work-per-row.md](work-per-row.md) changed the partial table's rules, and the first and last of these points.
[many-groups.md](many-groups.md) changed them again, put a group's states side by side, and hashes DISTINCT counts.

Text is flattened on its way into a bucket, compressed, and interned again on its way out, even if it has four distinct
values. That is about a sixth of the profile of the clustered case. Clustered input is also grouped twice, unless it comes
[straight from a scan](clustered-keys.md). An operator that sorts is read by one worker.
