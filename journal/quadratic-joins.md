# Joins that were quadratic

## The problem

Nine everyday shapes took four times the processor time for twice the rows. The first was currency conversion: the rate in force at each row's time,
4.5 s for 100,000 rows. Each had a rewritten form that took 0.02 to 0.12 s, so that form is the roofline here: the planner should find it.

Figures are processor seconds of the whole cluster, from `bench/benchmarks/quadratic.py --runs 1`, on 4 hosts of 2 segments. The machine was shared,
with a load over 100, and the coordinator's crates were mostly unoptimised, which adds some 0.02 s to each statement. "Spilling" is `force_spill`, whose chunks are 256 KiB.

## The nearest row

| Option | For 1,000,000 rows and 333,000 rates | Spilling | Verdict |
| --- | ---: | ---: | --- |
| The expert's form: stored periods, and a band join | 0.41 | | The yardstick |
| *Steps*: `lead` over the rates, and a band join | 0.24 | 0.77 | Chosen |
| One window over a union of both sides, written by hand | 0.23 | 0.35 | Chosen for a table's totals over its own rows |
| A new operator | not built | | It would need its own spilling, hot keys and wire format |

Steps won as the general method because the large side is neither sorted nor moved when the rates are few, and join ordering and run-time filters
apply as they are. They also give LIMIT n, OFFSET and ties for nothing. The window would need "the last inner row", NULLs included, which no window function gives.

Steps lose where both sides are large and the key is hot or absent, since they are then copied to every segment. A running sum of 1,000,000 rows with a tie-break took 3.6 s by steps,
23 times the hand-written window. So a correlated aggregate over the outer rows' own table takes the union, in 0.31 s. So does a subquery's `ORDER BY ... LIMIT 1` over them, since IGNORE NULLS brought a function for the last inner row.
By steps, `next-row` cost 20 times as much for ten times the rows, and 23 times the hand-written `lead`. By the union those are 7.8 and 3.9, though in an unoptimised build.
At first the union was taken whenever the outer side read that table anywhere. That caught `s JOIN r ON r.at = (SELECT max(at) FROM r ...)`, and put the window above
every pair of the join: 100 million for 20,000 rows a side with a hot key. Beside a join, the union now needs the bound's outer value to come from the table's only scan.

Subqueries are rewritten while they are decorrelated. Joins are rewritten later, where statistics show that the keys repeat, since on a foreign key the sort would be a loss.

## What each change gained

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| Steps | `as-of-rate` | 4.5 | 0.10 |
| Asking only the extreme row | `latest-row-not-exists` | 1.9 | 0.04 |
| Exceptions to a limit | `open-ended-period` | 3.4 | 0.09 |
| Ranks for wide values | `text-range-join` | 2.4 | 0.05 |
| Differences | `tolerance-join` | 0.7 | 0.05 |
| Null-safe keys | `null-safe-or-join` | 10.4 | 0.03 |
| The same, as a disjunction only | | 10.4 | 0.04, but 27 times that for ten times the rows when spilling |
| Unnesting | `join-on-any-array` | 15.9 | 0.03 |
| A join for each pattern of NULLs | `not-in-pair` | 4.1 | 0.07 |
| Building on a recursion's table | `recursion-over-a-table` | 6.5 | 0.19 |
| Tie-breakers in a band | `next-row` | 1.3 | 0.19 |
| Splitting an outer join in two | `left-join-and-nothing-between` | 1.1 | 0.10 |
| Joining arm by arm | `case-in-on`, spilling, ten times the rows | 8.2 | 0.80 |

"Before" is the last release for the first ten rows, and the build without that change for the rest.

## Ranges

Conditions are first spelled as an OR of ANDs, so that CASE, COALESCE and IS NOT FALSE need no patterns of their own. All that is derived is only implied,
and the written condition is still tested, which is why NaN, rounding and daylight saving time need only slack and not exactness.

Prefixes nest, and one short prefix would put all that it covers in each probe's stretch. An interval tree would give several stretches a row, without bound.
Layers by displacement give at most eleven, and need no arithmetic on the values.

The two limits of a band were taken as a third each. Now a value is taken to lie in one interval, unless a constant width says more.

## Spilling

A hot key cannot be split by hash, so its chunks each read the whole probe side. Both sides are now sorted, and a chunk reads only the stripes that it meets.
The first version sorted by 17-byte strings, and took 1.3 microseconds a row: `open-ended-period` at ten times its rows went from 3.9 s with plain chunks to 5.1 s.
Sorting by numbers made that 3.7 s, which is still 45 times its cost at one size, where the sides are joined in a few chunks without a sort.
Spilled bytes were linear and time was not: with no memory to borrow, the stripes ran out after an eighth of the rows, and the last took all the rest.
Their number is now settled first. The other spilling figures on this page are from before that.
After it, on two segments with a lightly optimised build, 20,000 and 200,000 rows a side took 0.05 and 0.42 s for a float tolerance, 0.17 and 1.74 s for open numeric ranges,
and 0.13 and 1.52 s for prefixes. Ranges of texts that share their first 100 bytes took 0.78 s, and then did not end in 5 s, since a stripe's extent kept only 96.

A recursion over 20 million rows did not fit, and each round read a whole partition: 6.4 s for 1,000 rounds. Partitions are now divided into 64 pages when a small round first needs them, which made it 3.4 s.

## Cases that were linear, and still missed

Two cases took 15 to 19 times as long for ten times the rows. `nested-prefixes` outgrows the processor's cache, and half of its time was binary searches that waited for memory.
`open-ended-period`, when spilling, begins to sort. These are the least of two or three runs at the larger size.

| Change | `nested-prefixes` | `open-ended-period`, spilling |
| --- | ---: | ---: |
| Before | 5.2 | 1.73 |
| A tree of 16 heads a node (b1db9440). Its misses still came one after another, so it was removed. | 4.7 | |
| A hot key is sorted without first being split | | 1.66 |
| The searches of a batch take a step each in turn | 3.0 to 3.6 | 1.25 |
| A probe side that is nearly in order is not sorted | | 1.13 |

## Two costs that still grew

With 64 pages a partition, a recursion's round read a 4,096th of its table: 0.33 ms at 20 million rows, and more with every row. Building the join took 1.8 s, which is the floor here.
A page now has 256 rows, or up to a batch in a large table, and the spool that fed the join is freed once the join is built. Those two were measured only together.

| `recursion-over-a-table` | 2 million rows | 20 million | Times |
| --- | ---: | ---: | ---: |
| Before, in two runs | 0.23, 0.14 | 3.3, 2.6 | 14.4, 18.2 |
| After, in two runs of an incremental build | 0.21, 0.23 | 2.2, 2.7 | 10.5, 11.7 |

The machine's noise is as large as that gain, and the smaller size, which did not change, moves the ratio most.

For long texts, dropping one shared prefix would not serve paths in several folders, and whole strings in memory would leave room for few stripes.
So a stripe's whole ends go to a file, and are read when 96 bytes tie. Stripes that are behind the sweep are forgotten, so a chunk reads few.

| `long-text-range-join`, spilling | 20,000 rows | 200,000 |
| --- | ---: | ---: |
| Before | 0.22 | 7.1 |
| Whole ends | 0.18 | 3.7 |
| The sort compares a column in place, and carries no copy of it | 0.12 | 2.6 to 2.8 |

## What is left

- In one run of all 47 cases, only `long-text-range-join` missed the target, at 22 times when spilling. The smaller size needs no sort. With 768 KiB to merge in, the larger writes its rows four times.
  For 50,000, 100,000, 200,000 and 300,000 rows it took 0.56, 1.3, 2.6 and 4.7 s.
- Pages are found by a hash of the keys. So a recursion that joins on an OR or a range alone reads a spilled table in each round: 0.04 s for 200,000 rows, and over 30 s for ten times the rows and rounds.
  It would have to keep each arm's partitions, or the sorted side, from round to round.
- A band join without a key, or on a hot one, copies one side to every segment. Routing both sides by ranges would mend that.
- A `Single` join on a disjunction still reads its probe side once for each chunk.
- The nearest row in either direction, `ORDER BY abs(a - b) LIMIT 1`, still makes every pair.

## Finer points

- A running total is computed over all rows of `r`. That is why an overflow has the query run again: `s` may never ask for that sum.
- A function with a loop is run only for the rows that ask for it, since it may never end for others.
- When a recursion's table spills and the join is on equal keys, a round of few rows reads back only a small page for each.
- EXPLAIN has a `Pairs` line for each join that has a condition and no key, or that is expected to give over 100 rows for each that it reads from either side.
  A join with a key says `every pair with equal keys`, and one with no further condition says that the pairs are `made`.
- [`bench/benchmarks/quadratic.py`](../bench/benchmarks/quadratic.py) measures each shape at two sizes.
