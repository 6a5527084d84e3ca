# Dashboards, and hostile skew and NULLs

## The problem

An independent review found Ledgerline only 1.1 times as fast as DuckDB on two workloads that we have not seen: BI dashboards, and
hostile skew and NULLs. So we wrote one of each kind, `bench/workloads/dashboards` and `bench/workloads/skewed`, and compared processor
time query by query. Their author knew the engine, and the cures were made with these queries in view, so expect less gain on others.

```sh
bench/benchmarks/floor.py --dir DIR --workload bench/workloads/dashboards --rows 30000000 --duckdb
```

Figures are processor milliseconds of one query alone, at 30 million rows on a VM of 8 cores, the lesser of two runs. Answers were checked
against DuckDB. The VMs' speed drifted by 15% and more, so **compare the ratios to DuckDB**, which was timed in the same minute.

| Query | Before | Over DuckDB's | After | Over DuckDB's |
| --- | ---: | ---: | ---: | ---: |
| `headline_tiles`: two distinct counts | 214 | 1.93 | 68 | 0.73 |
| `active_customers`: the same by month and channel | 1,744 | 0.95 | 932 | 0.60 |
| `reach_rollup`: a distinct count under ROLLUP | 1,309 | 1.33 | 621 | 0.74 |
| `cohorts`: a million groups | 1,021 | 1.61 | 971 | 1.45 |
| `top_products` | 73 | 1.31 | 63 | 1.55 |
| **A deck of `dashboards`** | 26,000 | 0.75 | 18,600 | 0.57 |
| `median_latency`: one huge group and many small | 3,957 | 5.58 | 798 | 1.17 |
| `nulls_first`: a top-N that ties on NULL | 177 | 1.31 | 110 | 0.85 |
| `clicks_by_plan`: an outer join, grouped by text with NULLs | 1,112 | 0.82 | 762 | 0.64 |
| `distinct_paths` | 3,769 | 1.89 | 3,123 | 1.72 |
| `visitors_by_page` | 1,516 | 1.10 | 1,605 | 1.24 |
| `busiest_visits` | 3,641 | 0.79 | 3,688 | 0.85 |
| **A deck of `skewed`** | 85,800 | 0.86 | 67,000 | 0.70 |

Neither workload has been run with 40 clients.

## What was wrong, and what was done

**A distinct count moved every value.** The partial aggregate found few repeats, so all rows moved and were grouped again. Ids are
usually dense. So a count of a dense integer now groups by `x >> 6`, with `bit_or` of the value's bit, and adds up the bits
(`bitmap_distinct_count`). That is a rewrite into ordinary groupings, so it spills, relays and combines like any other. The planner chooses
it if it expects three values or more in a word. An aggregate whose state is a whole bitmap was considered and not built: its state would
be the first that crosses a motion in a form of its own, and it could not spill.

**Each grouping set moved the rows for its own distinct count.** Now they move once, to a grouping by all keys and the argument, and each
set then finds its values where they lie (`distinct_grouping_set_reuse`). With bitmaps alone, `reach_rollup` took 1,020 ms; with this, 620.

**Loops branched on each row's NULL bit.** With 40% of NULLs in no pattern, that is a wrong guess for nearly every other row: in gathers, in
hashing, in coding a group's keys, in measuring a batch, and in a top-N whose first key is NULL. `model::masks` computes every row and then
overwrites the NULL ones. A top-N compares a column at a time, and looks at a later key only for rows that tie.

**A skewed grouping went to one segment.** The estimate took a frequent value to be rare after any grouping, which is wrong if the other keys
have many values. So rows were hashed on the one key that was NULL in 40% of them. And the partial aggregate gave up, because on text it wanted
to halve its rows. The estimate now bounds a value's share by the other keys' combinations, and a table that stays in cache need save only a
quarter. **This hardly saves processor time**, since the partial aggregate costs about what it spares. It ends the skew and the spill:
the busiest segment of `distinct_paths` spilled 57 MB, and now none does.

**A percentile was coarsened for the sake of its small groups.** The planner multiplied all groups by all values, although only a huge
group gains from coarsening. It now counts only groups about as large as the largest.

Two smaller changes are within the noise of a whole deck. New groups are added without a branch, and a batch whose rows all have one group, as
most do when time is grouped by months, is added up in registers (`single_group_batches`).

## Wrong guesses

- A band join's look-up took a quarter of `contract_accrual`, and seemed to be a mispredicted loop. Making it branchless gained nothing. The
  samples were on one load: a group's bounds span up to three cache lines, and only the first was fetched ahead.
- Letting the table in front of the buckets grow to 256,000 groups, from 64,000, gained nothing on `scattered` (32.1 s a deck against 30.4 and 31.5).

## Still slow

- Millions of groups on a long text key that has NULLs (`distinct_paths`, `visitors_by_page`). Each row's string is hashed three times.
- A grouping by a million customers (`cohorts`), where no segment sees a customer twice in a row, and every row moves.
- The join search does not know what a predicate transfer saves. By its operators' times, `dozen_joins` would gain up to a third if its
  shipments were filtered first and then joined to their own dimensions. That was not built.
