# Reducing before joins

## The problem

Several kinds of query cost 3 to 15 times what a small change of spelling made them cost. In each, the planner declined a rewrite because it *might* be wrong or *might* be slower:

- `sum(x / 2)` could overflow, and so was never grouped beneath a join. The same held for any sum of floats, and for `sum(a * b)` of integers.
- A WITH query with two readers was computed whole, though each wanted a thousandth of it.
- Eight subqueries over the same join each read it.

The plans of `marts`, `reconciliation`, `dashboards` and `skewed` were read first, and are near the best that I could write by hand. Their cost is in the operators.
So this helps queries that are written like TPC-DS's, and changes almost nothing in those four.

## The design

**Speculation** (`planner/src/speculation.rs`). Arithmetic that could fail is grouped early all the same. After an error that a value could have caused, the statement runs again without that.
[An earlier entry](hazards.md#the-options-that-lost) turned this down for two reasons, and each is now a condition. No hidden row may be read, since a second run's time would tell of it.
And no row may be sent before the error, so the statement must end in a sort, a total or a write.

**Trials** (`planner/src/trials.rs`). A pass offers a rewrite that could help or harm. The statement is planned with and without it, and it is taken if it costs 60% or less. There are two offers:

- *Copy a shared WITH query.* Each copy stands behind a barrier, so a reader's cast still sees only the rows that the definition keeps.
- *Merge groupings* of the same joins by the same keys. Each one's own conditions become its aggregates' FILTER.

**Cascades** (`runtime_filter.rs`). A join whose build side is thinned by a filter from above gets a filter of its own, which the search had judged useless.

An OR of conditions also now passes a projection with whatever it demands of the columns that are only passed on.

## What each gains

Processor milliseconds of the segments, with the rules off and on alternately, as medians of five. Four segments, TPC-DS at scale 2, and the engine's crates fully optimised,
on a machine with a load of 40 to 100. The same plan varies by about 15%. Every answer equalled the old build's.

| Query | Off | On | DuckDB | By |
| --- | ---: | ---: | ---: | --- |
| A halved sum of 12 million rows, by five texts | 11,724 | 3,443 | | Speculation |
| TPC-DS 4 | 3,481 | 1,554 | 543 | Speculation |
| TPC-DS 50; 62; 99 | 90; 47; 62 | 95; 56; 55 | 129; 43; 45 | Speculation |
| 500 keys wanted of 50 million shared pairs | 2,240 | 155 | | Copying |
| TPC-DS 95 | 504 | 139 | 54 | Copying |
| TPC-DS 59 | 265 | 269 | 228 | Copying, and a cascade |
| TPC-DS 2, as the range of three such medians | 112 to 147 | 89 to 115 | 116 | Copying, and a cascade |
| TPC-DS 88; 65; 90 | 385; 265; 45 | 66; 164; 30 | 103; 162; 18 | Merging |
| Two years of ten, through a halved sum | 984, by the old build | 321 | | The OR |

That takes about 2.7 s from TPC-DS's 16.0. A statement with an offer takes two to three times as long to plan.
The cascade was not timed by itself. In query 59 it removes four fifths of the scanned rows, and the query is no quicker than the shared plan.

## What failed

- **Taking an offer at 85% of the cost.** That also took TPC-DS 11, 28, 44 and 74, and a copy in the last row above. Two gained 30 to 40%, two lost 20 to 35%, and one was even.
  It also halved eight scalar subqueries over one table (231 against 119), which 60% does not take.
- **Crediting a filter that could not land.** Query 2's copies were first joined on one site, where no filter crosses the gather beneath, and took 193 to 248 ms.
  Without that credit the joins are spread, and a cascade prunes the sales. Three other plans of the 99 changed (39, 58 and 83), by less than the noise.
- **Running again only after SQLSTATEs 21 and 22.** `date_part` of a unit that its type lacks raises 0A000, and a dropped row's reached the client.
- **Forcing every filter along with packed tables.** No join was then left for a cascade, so the fuzzer could not make the two meet. An exaggeration of 29 now does.

## Left

- A quotient is an unconstrained `numeric`, whose sum is most of what is left in the first two rows.
- Repeats are not dropped before a join when only a correlation makes them many, as in an INTERSECT of names. No estimate can see that; a partial grouping that judges for itself could.
- Merging takes only inner joins of tables, and nothing that can fail.
