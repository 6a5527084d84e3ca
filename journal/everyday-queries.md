# Finding cliffs with everyday queries

## The problem

Tuning on our own workloads had stopped carrying over to those that are kept aside. Their plans were near the best by hand, and TPC-DS took 0.63 of DuckDB's processor time.
But a deck's rate follows its few worst queries, and nobody may look at those of a workload that is kept aside.

So 121 new queries were written over TPC-DS's tables, each in a form that analysts and their tools use: cohorts, sessions, unpivots, reconciliations, allocations and the like.
They are in `bench/workloads/everyday.sql`. Each ran alone at scale 3, on four segments and on DuckDB 2.0.1, and its answer was compared.
Most took half of DuckDB's time or less. Eighteen took over one and a half times as long, and about half of those were the planner's fault.

## What each change gains

These are processor milliseconds of all processes, and single runs on a machine with a load of about 100. The same plan varies by up to a third there.
*Before* is a release build, and *after* has only the engine's crates fully optimised.

| Query | Before | After | DuckDB | Change |
| --- | ---: | ---: | ---: | --- |
| `unpivot`: `LATERAL (VALUES ...)` | 9,753 | 1,462 | 7,607 | `unpivoting` |
| The same | 1,462 | 840 | | A short series skips its 128-bit divisions |
| `unnest_cols`; `lateral_union` | 1,147; 835 | 175; 270 | 167; 1,109 | Both of those |
| `share_of_total`: rows beyond three deviations | 2,500 | 785 | 785 | `evaluation_before_repeats` |
| `dim_funcs`; `text_key2`; `month_text` | 1,921; 3,756; 1,062 | 596; 1,942; 560 | 6,301; 1,863; 4,162 | The same |
| `rollup_big`: sets with different keys | 4,568 | 834 | 1,568 | `grouping_set_separation` |
| `union_names` | 1,796 | 782 | 832 | `union_input_grouping` |
| `distinct_pair`: `count(DISTINCT (a, b))` | 3,204 | 547 | 1,035 | It groups by the fields, and makes no record |
| `distinct_text`: two DISTINCT texts of one join | 2,493 | 1,518 | 1,567 | The join is made twice if that costs less than keeping it |
| `str_few`; `age_band`; `cohort` | 2,448; 1,662; 1,833 | 191; 660; 1,230 | 442; 1,385; 1,389 | Repeats go before the motion, beside plain aggregates too |
| `mode_stats`; `above_pct` | 6,082; 452 | 1,253; 198 | 1,116; 514 | Few values are counted, even if no group is huge |
| `max_over_filter` | 1,859 | 995 | 1,910 | More totals may replace a window, where its partitions lie together |
| TPC-DS 72; 22 | 684; 465 | 439; 164 | 258; 741 | A calendar is estimated as the years that its facts use |
| TPC-DS 95 | 184 | 107 | 135 | A run-time filter reaches every column that inner joins equate with its key |

TPC-DS as a whole did not move beyond the noise: 21.9 s before, and 22.9 after.

## The designs

**Computing before repeats** works on the finished path, since only that has each step's rows. The alternative was to move expressions into the relations before the search, as averages are.
That needs sizes before there are any, and hides the expression from the estimates. A part that can fail uses [speculation](reducing-before-joins.md), so a dimension's row that no fact names raises no error.
Functions of dates gain nothing, because a table of days already makes them cheap. So only parts that make text or unconstrained numbers move.

**Unpivoting.** A LATERAL list of rows went through a domain: four groupings by all its columns, and a join back. It is now a series and a CASE.

**The calendar.** Narrowing only the join's key would not help, since TPC-DS 72 reaches the calendar by its weeks. So the whole dimension is narrowed, with each column that rises with its key.

## What failed

- **Totals for up to 400,000 partitions anywhere.** `distinct_window` went from 599 to 884, since its rows moved to meet the totals as they had for the window.
- **Merging groupings at 75% of the cost**, and not 60%. TPC-DS 28 went from 395 to 585, and the three correlated subqueries that it was meant for were still not merged. By hand they take 563, against 877.
- **Grouping a union's inputs at 60% of the cost.** The costs rated it even, where it is twice as quick. They underrate long text keys, so this offer is taken at 105%.
- **Offering that for inputs that are grouped already** changed nine plans of TPC-DS for nothing.
- **Moving a cast from `varchar` to `text`**, which the costs took for work on text.

## Left

| Query | Times DuckDB's | Why |
| --- | ---: | --- |
| `explode_days` | 3.7 | An array that a subquery makes is still built and taken apart. |
| `int_ratio`, `intervals`, `histogram`, `allocate`, `ratio` | 1.6 to 3.1 | A decimal quotient takes 65 to 80 ns. DuckDB divides floats, and so gives other digits. |
| `max_desc` | 2.5 | The maximum of a dimension's text is taken over the facts. |
| `funnel` | 2.0 | A range beside an equal key takes 150 ns a row. |
| `max_fanout` | 0.7 | Only one side of a join may be grouped early, so it makes 49 million pairs for two maxima. |

An `unnest` is still estimated at 100 rows for each.
