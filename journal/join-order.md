# Join order

## The problem

The close has joins of 10 and 13 tables, and TPC-DS has up to 18. On a cluster the best order depends on where rows lie,
on which side is built, and on what a run-time filter will spare a scan, so these cannot be chosen one after another.
Planning must also be quick, since the short queries take 3 to 50 ms of processor time in all.

## What was built

`crates/planner/src/join/` flattens a tree of joins into a graph. Left, semi, anti, mark and single joins are in it too,
as relations that may be joined to any set that has what their condition names. For each connected set the search keeps
up to three ways with different loci, and up to three that have aggregated early. When there are more pairs of sets than
the query is worth, the two parts with the smallest result are joined greedily until the rest can be searched.

## Search or greedy

The greedy step alone, with the same costs, is what `join/enumerate.rs` does if its budget is 0. Both were built from the
same commit. Milliseconds of processor time over all processes, 8 segments, one query at a time, one round each on a 32-core
machine with a load of about 105 from other work.

| | search | greedy only |
| --- | --- | --- |
| dozen_joins, 100 million events | 1,088 | 1,592 |
| Mean of the close | 409 | 475 |
| TPC-H at scale 1, all 22 | 2,271 | 2,676 |
| TPC-DS at scale 1, all 99 | 15,515 | 17,950 |
| TPC-DS 17 and 25 | 38, 35 | 100, 78 |
| TPC-DS 72 | 638 | **167** |

Queries whose plans cannot differ were also up to 19% slower in the greedy round, so the totals prove little. The large
joins do: the search wins by 1.5 to 2.6 times, except where an estimate is badly wrong, and then it exploits the error.

## The time that it takes

EXPLAIN of dozen_joins, as a client sees it; a one-join query takes 1.2 to 1.8 ms.

| | ms |
| --- | --- |
| Up to 6,000 pairs, keeping every distinct locus (`2bf2bc9`) | 25 |
| Forgetting hash keys that nothing later can use (`d640505`) | 9.4 |
| A budget of one pair for 10,000 input rows, and at least 1,200 (`5be4010`) | 3.7 to 5.1 |

I had guessed that enumerating pairs would be the cost. It was costing the ways of each pair against each other.

## Estimates

- **A join divides by the key's domain, not by its distinct values after filters.** Otherwise two independently filtered
  sides look as if they matched perfectly. (Reasoned; the other way was not built.)
- **That was wrong for TPC-DS's calendar**, which has 73,049 days, of which the sales use 1,823. A year of sales was
  estimated at 13,747 rows and was 550,407, and plans then built hash tables on the facts. A filter that leaves fewer of a
  dimension's keys than the facts use is now taken to pick keys that are in use (`442ea92`). The same commit sinks what an
  OR implies through groupings, which took query 4 from 10,074 to 3,166 ms. All 99 went from 36.9 to 20.5 s.
- **Keys between the same two tables count as one composite key**, capped by the smaller table.
- **No build side is trusted to be under a ten-thousandth of its table.** One shipper's fortnight was estimated at 11
  events and was 305; the first plans built on the events and probed with the 11 event types.

## What went wrong

Random joins, subqueries, groupings and writes were compared with PostgreSQL, on tables of every distribution and with the
planner's switches set at random. That found a filter above a full join pushed into its input, and a panic on a constant in
an outer join's equality. Both are in `crates/cli/tests/sql/scripts/placement_of_joins.sql`.

## Known weaknesses

- In TPC-DS 72 the calendar is narrowed by a join and not by a filter, which the rule above does not see: 396,191 rows
  estimated, 16,425,000 found.
- A set's size is that of the first split that made it, so estimates depend a little on the order of enumeration.
- There are no histograms: a range is taken to be evenly filled, apart from its frequent values.
- Run-time filters do not reach into a shared CTE, and the right side of a left join is never aggregated early.
