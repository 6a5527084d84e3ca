# Deciding with true sizes

## The problem

A join's order, its motions and its build side were fixed before the first row was read. When an estimate was wrong by 100 times,
the plan was wrong for the whole run. `bench/workloads/reconciliation/misestimated` has nine such queries. In the worst, a filter was
taken to keep 739 rows and kept 9.9 million, all of which were broadcast and put in a hash table on every segment. On 8 segments that
cost five times the right plan. The cost of a broadcast grows with the cluster, so on 192 it would be far more.

## The options

**A capped broadcast, in the executor** (`planner::capped_broadcast`). Each sender broadcasts its first so many rows, and redistributes the
rest by the join's keys. The sites then agree whether any sender got that far. If one did, the probe side is redistributed too, by a
standby motion that is otherwise bypassed. A row that was broadcast is also on its key's segment, so nothing has to be taken back.
The cap is where the broadcast has cost as much as the redistribution would, which bounds the loss at about two times.

**Replanning, in dispatch** (`dispatch::replanning`, `planner::feedback`). The coordinator asks a segment, at growing intervals, for its
nodes' rows and for a sample of each redistribution's key hashes. For a long query it also has eight segments try each guessed scan filter
on one block. After a surprise it plans twice with those figures: once freely, and once with the running plan's joins forced. Both costs
thus come from one model. It starts again only if the rest of the old plan costs 1.5 times the whole of the new.

Two more were considered and not built. Spooling a build side until its size is known, as Spark does, makes every good plan pay for a
copy, and the cap gets the same without one. Keeping finished stages for the new plan needs motions that keep their rows.

## What each is worth

These figures are from before [large joins](large-joins.md) and [moving rows](moving-rows.md) were made cheaper.
30 million ledger entries, 8 segments on one VM of 8 cores, each query alone. Processor seconds over all processes, medians of three.
Differences under 15% are noise.

```sh
bench/benchmarks/rule_gain.py replanning bench/workloads/reconciliation/misestimated --dir DIR [--without capped_broadcast]
```

| Query | Neither | Cap alone | Replanning alone | Both |
| --- | ---: | ---: | ---: | ---: |
| `expressions_keep_most` | 17.7 | 4.0 | 3.6 | 3.2 |
| `like_keeps_all` | 8.3 | 2.5 | 2.7 | 2.5 |
| `correlated_predicates` | 4.8 | 1.3 | 1.6 | 1.3 |
| `having_keeps_most` | 30.6 | 14.1 | 22.5 | 13.6 |
| `join_of_a_filtered_join` | 4.0 | 5.1 | 2.8 | 3.2 |
| `like_keeps_few` | 1.4 | 1.2 | 0.6 | 0.5 |
| `comparison_keeps_few` | 1.3 | 1.1 | 0.8 | 0.9 |
| `computed_hot_key` | 4.6 | 4.0 | 3.8 | 4.0 |
| `hot_pair_of_keys` | 3.8 | 3.1 | 3.0 | 2.8 |

The last cell of `join_of_a_filtered_join` is from a later and slower run, in which the cap alone took 7.3.
Two of each of these queries, all at once, took 228, 174 and 172 s with neither, and 104, 84 and 92 s with both.

After those two changes, neither and both took 15.3 and 3.9, 8.7 and 2.9, 4.0 and 1.4, 25.0 and 9.4, 3.2 and 2.2, 1.2 and 0.7, in the table's order.
The last three queries then took the same processor time either way.

Both were kept, since each does what the other cannot. The cap loses no work, so it wins where the surprise comes after a costly step, as
in `having_keeps_most`. It also needs no coordinator to notice, and works for a statement that may not be run twice. Only replanning
changes the order or the build side, finds hot keys, or helps where an estimate was too high. A hot key costs waiting more than processor time:
the two queries with one waited 0.53 s and 0.45 s instead of 0.88 and 0.82.

## What good plans pay

A query that is expected to be short is first looked at after 40 ms, by one call to one segment, and is neither sampled nor planned again
until its nodes have output 4 million rows. A redistribution keeps at most 512 of its hashes. A cap costs two messages a site and a motion's
memory at admission, so only joins with a doubtful build side and inputs of some size have one.

Processor time with 40 clients and no writer, with both rules against without, in three alternating runs of 5 to 15 s:

| Workload | Change | Its short queries alone |
| --- | --- | --- |
| `reconciliation`, 30 million | +0.7%, +2.7%, +2.1% (before short queries were spared) | +2.3%, +1.0%, +12% |
| `kestrel`, 50 million, against the build before | +3.8%, +2.0%, -2.0% | +3.7%, -1.4%, -1.7% |
| `scattered`, 50 million, against the build before | -4.7%, -26%, +3.8% | -8.2%, -28%, +13% |

The VM's speed changed by a third during some of those runs, so they show that the cost is small but not that it is under 2%.
No query of the three workloads was started again.

## Estimates

EXPLAIN ANALYZE of the 18 reconciliation queries showed no join order that was plainly poor, and none is ever started again. Three estimates were
far off for a reason that could be cured, and a fourth was found by reading:

| Estimate | Was | True | Cause |
| --- | ---: | ---: | --- |
| A join on the merged key of a full join | 15,309 | 1,431,403 | `coalesce` was given the product of its arguments' values |
| The groups of `ntile(10)` | 3,311,802 | 10 | nothing was known of it |
| A rare account among seven | 58,737 | 245 | six of seven frequent values did not count as a complete list, so most were dropped |
| A join on a value that is frequent on both sides | | | only the numbers of distinct values were used |

The cost model's constants were not changed.

## What went wrong

- The forced plan at first chose its early aggregation freely. It was then costed with an aggregation that the running plan lacked, and
  looked too cheap to give up.
- A query first counted as long once its operators had been busy for 200 ms. That is wall time, and with 40 clients short queries could reach it and be
  sampled and planned again. They cost about 8% more in two runs of three. Rows are now counted instead.
- A broadcast that passes its cap loses its run-time filters, since each site then has only some of the keys. `join_of_a_filtered_join` is just past
  its cap, and with the cap alone it is slower than with nothing. Replanning rescues it only since it has been told of that loss.
- A cap is for each sender. If one sender has all the rows, a small broadcast can pass it. Replanning treats that as a surprise too.

## Not done

- A restart keeps nothing but what was learned, and waits for admission again. A query is not restarted once it has sent a row, or if it calls a function with an effect.
- A broadcast has no cap if it is the probe side, if the join has no keys, if the probe side is known to be skewed, or if something above needs the
  join's rows where they are. Only replanning limits those.
- Only joins are reconsidered. A hot key of a window or of a grouping is not.
- Nothing was measured on more than 8 segments. For 192 there are only tests of the plans.

## The thresholds in use

The coordinator watches a long query's true sizes and hot keys on up to eight segments. EXPLAIN ANALYZE shows a cap that was passed, and a new plan.
