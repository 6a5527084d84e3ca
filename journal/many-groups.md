# Many groups: one shuffle, sets as joins, and tables that stay near the cache

## The problem

An independent review timed groupings whose keys are scattered. 29 million rows into a million groups with a `count(DISTINCT)` took
27 processor seconds against DuckDB's 3.8, EXCEPT and INTERSECT 25 against 5.2, and 90 sums of `x + k` 50 times as long. The plans
showed two shuffles for each DISTINCT argument, and both sides of a set operation moved whole.

    bench/benchmarks/grouping.py --dir DIR [--disable RULE] [NAME ...]

That gives the figures below: processor seconds for one query over 30 million rows (7.5 million for URLs and UUIDs), with six copies running
at once on 8 segments of 256 MiB, on a VM of 8 cores. Each is a single run unless two are given. The VM's speed drifted by up to 40% within
ten minutes, so only neighbouring runs can be compared, and a difference under 15% means little.

## What was built

| Query | Before | After | Why |
| --- | ---: | ---: | --- |
| `count_distinct` | 9.3 | 4.3 | `single_stage_distinct` |
| `three_distinct` | 14.5 | 7.6 | the same |
| The reconciliation's `postings_per_order` | 16.7 | 9.3 | the same |
| `then_window` | 3.5 | 3.0 | `grouping_subset_motion` |
| `small_except` | 1.8 | 0.39 | `set_operation_to_join`, through the run-time filter |
| `repeated_except`, `null_intersect`, `few_except` | 2.6, 1.1, 0.36 | 1.4, 0.88, 0.26 | the same |
| `except`, `intersect`, of 6 and 18 million rows that mostly match | 3.7, 5.2 | 3.7, 5.1 | no gain |
| `ninety_sums` | 3.6 | 0.06 | `sum_offset_factoring` |

A deck of the reconciliation with 40 clients went from 150 and 156 processor seconds to 118 and 119, and one of `scattered` from 52 and 54
to 57 and 53. None of these figures includes the narrower buffers that motions and buckets got at the same time.

**DISTINCT in one stage.** Rows move once, by the group's keys, and each bucket computes all its DISTINCT counts and sums by hashing.
A bucket that does not fit is divided again, or sorted if it has few groups. This is wrong for few or skewed groups, which grouping twice
spreads over the cluster. Only estimates can tell, so the expansion now waits for placement, which plans the input a second time if it does expand.
The first version kept a coded table of pairs for each argument inside the grouping table. A set of row numbers, for one argument at a time, was
no faster within the noise (9.8 against 9.3 on `postings_per_order`). It stayed because it copies no strings and leaves the table simple.

**Interesting keys.** A grouping also offers to hash on those of its keys that an operator above needs, if they spread evenly.

**Set operations.** INTERSECT and EXCEPT become a semi or anti join beneath a grouping, and the join search does the rest. There is no
comparison of costs with the counting form, which stays for the ALL forms and for sides that share no stored column. A run-time filter needs
`=`, so a key that is nullable on both sides gets none.

**A record for each group.** With six aggregates, in two alternating rounds against an array for each aggregate:

| Groups | Arrays | Records |
| --- | --- | --- |
| 5,000 | 0.58, 0.59 | 0.62, 0.66 |
| 30,000 | 1.83, 1.88 | 1.60, 1.70 |
| 90,000 | 3.29, 3.37 | 2.37, 2.27 |

`many_aggregates`, with 200,000 groups, did not change. Its table is probably too large for its share of memory.

**Uncoded keys.** Once a table's strings have proved mostly distinct, the next kept its keys in the arrays that they came in. It now [copies only those strings](tag-tables.md), beside its other keys' codes.
Against coding them, DISTINCT over 20 texts took 9.9 against 12.1, and over four columns 6.4 against 6.8. One text or one URL gained nothing.

**The table in front of the buckets stops at 65,536 groups.** At 125,000 groups a row cost 45 ns to find and 30 to update, since every
worker's table competes for one cache. With the old buckets, partitioning instead cost the same (3.96 against 3.98). With the narrow ones it
took `integer` from 3.6 to 2.5, and `uuid` from 1.4 to 1.2. The price is more spilling, so the limit rises when groups have over 128 rows each.
A partial aggregation also judges its table without the newest groups, and doubles its bypass after each failure. Neither could be told from noise.

## What failed

Both of these are in `8cfc73d4`, and the next commit removes them.

- Finding distinct values in rounds without branches, in place of probing: 3.46 against 3.52, and 5.37 against 5.47.
- Updating a large table 512 rows at a time, to keep its records in the first cache: 4.73 against 4.59.

## Wrong guesses, and what is weak

The aim was a third of the old cost for any grouping into millions of groups, and plain groupings miss it by far. Interning was blamed for the
cost of a URL, but it was about a tenth of the profile. The kernel was about 40%, and `memmove` 15%, for the motion and the spill.

A few groups over a large join had little to give: in `history_by_industry` the aggregation costs under 2 ns a row.

DISTINCT aggregates over few groups still group twice, with one shuffle for each argument, and carry the other aggregates' states along.
