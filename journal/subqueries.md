# Subqueries

## The problem

A correlated subquery means "run this for each outer row". On a cluster that is a round of motions for each row, and
quadratic work besides. It is also where others give wrong answers: before any code was written, Cloudberry was seen to
fail three probes, all correlated aggregates over an empty group, and DataFusion to reject non-equality, limited and
two-level correlation. Greenplum once ran NOT IN in place, so that only one segment saw the NULL.

The binder turns every subquery into a join whose right side may use the left side's columns. The question was how
`planner::decorrelate` should remove that dependence.

## Options

1. **Domain only.** Neumann and Kemper's method: compute the distinct outer values, push them down the subquery, and
   join back. One mechanism covers everything. Built as commit `12a6553`.
2. **Lift first.** Move correlated predicates up into the join, turning `inner = outer` into a grouping or partitioning
   key on the way, and use the domain for what is left. This is what stayed.
3. **Run the subquery for each row**, with a cache. Not built: it needs motions inside a loop.

`bench/workloads/subqueries.sql` has 1,000,000 outer and 2,000,000 inner rows. Run it with `psql "$DSN" -f bench/workloads/subqueries.sql`.
These are user CPU seconds summed over all processes of the default cluster, the median of three runs. It was a
development build (`opt-level = 1`) on a busy machine.

| Query | Lift first | Domain only |
| --- | --- | --- |
| EXISTS, equality and an inequality | 0.46 | 0.58 |
| `> (SELECT avg ...)`, equality | 0.75 | 0.78 |
| the same for 99 outer rows | 0.02 | 0.01 |
| LATERAL top 2 | 0.55 | 0.58 |
| the same for 99 outer rows | 0.03 | 0.02 |
| correlated NOT IN | 0.75 | 0.89 |
| EXISTS or IN | 0.31 | 0.36 |
| *One plan in both, to show the noise:* | | |
| NOT IN | 0.29 | 0.25 |
| NOT IN on two columns | 0.27 | 0.23 |
| `> ALL` | 0.06 | 0.07 |
| count under an inequality | 0.85 | 0.73 |

Two guesses were wrong. I expected the domain to be much slower when all outer rows take part; the gap is about the size
of the noise. And I expected lifting to lose badly when few do, because it groups the whole inner table. It does not:
the planner's run-time filter passes through the grouping to the scan, and does the domain's work.

So these numbers do not decide it. Lifting stayed for a reason that I did not measure: here the outer side is one scan,
but in reports it is usually a join of several tables, which a domain must compute twice or store, and which the planner
can then no longer reorder around the subquery. Lifting costs about 130 lines.

## IN's third value

The alternative was a NULL-aware join operator, whose segments would have to tell each other whether they had seen a
NULL. It was not built. Instead "is there a match?" and "is there a comparison that is NULL?" are two ordinary joins,
the second against a summary with two rows for each correlated key at most. The price is reading the subquery twice. It
is not paid where NOT NULL constraints settle the matter, or where a filter would drop NULL as it drops false.
`<`, `>` and `<>` with ANY or ALL read only each group's least and greatest value.

## What failed

- A select list of 100 non-equality subqueries hit the limit on copying. Each took its domain from the rows beneath it,
  which included all the subqueries before it. A domain is now read from the lowest node that has its columns.
- `CASE WHEN x <> 0 THEN (SELECT ... / x) END` divided by zero, because the join is made before the CASE is evaluated.
  The binder was made to carry the branch's condition into the divisor. The next section replaced that.

## Rows that never ask

An independent review found that the guard above was one case of a class. A cast in a guarded subquery failed, so did a division by
an inner value, and so did a subquery in a column that nothing read. `ORDER BY ... LIMIT 3` computed its subquery for 100,000 rows. The
fuzzer had shown the class all along, and had been told to tolerate it in 1% of its statements.

SQL Server runs a subquery in a loop, and gives that loop a *pass-through predicate* for the rows that do not reach it. We have no
loop, but the domain can play its part. The planner now drops unread subqueries, moves the rest above filters and limits, and derives
each one's *guard* from the expressions that read it. An *exact* subquery is computed for the domain of the rows that pass its guard.
Its uncorrelated parts read their rows through a *gate*, a semi join to that domain, so that they do nothing if no row asks.

Exactness costs a second reading of the outer rows, and rules out lifting. The question was when to pay for it.

1. **Whenever a subquery can fail.** Nearly any arithmetic can overflow, so this would give the uncorrelated subqueries of ordinary reports
   a stored outer side and gates. It is `SET ledgerline.speculative_subqueries = off`, and is measured below.
2. **Errors as values**, raised when a row reads one. Not built: every kernel, aggregate, spill file and motion would carry them.
3. **When it can fail and has a guard; otherwise only after it has failed.** This stayed. Somebody who writes a guard expects the failure, and
   it could come in the middle of a long result. Any other subquery is speculative, as a branch of CASE already is in the evaluator. If
   the statement then raises an error of class 21 or 22, it is planned again with every subquery exact, and that plan's outcome counts.

At scale 0.1 on 3 segments, the first raised the planner's estimate by over a fifth for 2 of TPC-H's 22 queries and 10 of TPC-DS's 99, by up to 4.8
times (query 58). With the third, the close and TPC-H keep their plans. In TPC-DS query 41 lost its domain and half its estimate, since its OR is now
factored before it is unnested, and query 59 computes its CTE at another point.

The price of the third is that a true error is reported only after two runs, the second of them slower. And a statement cannot be run
again once rows have gone to its client. Nor can one that calls `set_config` or `pg_cancel_backend`: an independent review saw a setting
changed twice. Such a statement is exact from the start. The retries after a failover or refused memory had the same fault, so it now gets their error instead.

Processor seconds of all processes, on 3 segments of a busy machine. `m` has 100,000 rows, and the timeout was 2 s. "Before" is a release build of
`2ae11d2`, and "after" a development build.

| Query on `m` | Before | After |
| --- | --- | --- |
| `(SELECT max(u.i) FROM m u WHERE u.i > m.i)` with `ORDER BY i LIMIT 3` | timed out after 4.7 | 0.01 |
| the same under `CASE WHEN i = 1` | timed out after 4.6 | 0.02 |
| `(SELECT u.i FROM m u WHERE u.i <= m.i LIMIT 1)` | timed out after 3.9 | 0.01 or less |
| the same with `<>` | timed out after 3.9 | timed out after 4.2 |
| 25 levels of NOT IN, on 20 rows | 54001 | 0.06 |

The third does not stop early, as EXISTS does. Under one inequality the first rows in the order of `u.i` serve every outer row, so the limit
is taken before the join. The last is due to taking joins outermost first, as in Neumann's "Improving Unnesting of Complex Queries" (2025):
a domain is then never correlated, and is stored once instead of being copied at each level.

My first guards looked only at the projection, filter or aggregate right above a subquery. The fuzzer, given subqueries that divide by zero unless
they are guarded, showed within a minute that windows, grouping sets, WITH, UPDATE and the conditions of outer joins read them too.

## Empty joins

Two of the fuzzer's three open findings ([right answers](right-answers.md)) had no subquery in an expression at all. One side of a join had no
row that could match, and the other side's phases ran first regardless, over 100 million rows or more. A site cannot skip them on its own, since
other sites take part. So after such a build phase the sites tell each other, up and down the grid's tree, whether any has a row. One that has
does not wait for the answer. A CTE that only the probe side reads is moved there, if the hash tables that are then held meanwhile are small.

That costs two small messages a segment for each such join, even when nothing is skipped. On 16 segments of one busy machine, in a development
build, a join of 100 groups with one row took 27 ms of processor time with `probe_side_skipping` and 24 ms without (the mean of 900 runs each).
It has not been measured on a large cluster. Small plans are not exempt, because skipping also spares them errors that PostgreSQL does not raise.

All that helps only if the empty side is the build side, and under `ledgerline.force_motions` one of those statements still timed out. PostgreSQL reads a first
probe row before it builds. Here that would mean storing the probe side and one more exchange, so it was not built. Instead `cheap_side_build` swaps the sides when the probe side has
at most 1,000 rows and a twentieth of the other's cost. It is applied after the search, so it changes no join order, and it rests on estimates, which reading a first row would not.

Moving those CTEs first gave wrong answers, which the fuzzer found before it was committed: the node that took the CTE's place at the top of the
plan had its columns in another order.

## Tolerating nothing

The fuzzer now takes any error of Ledgerline alone for a finding, unless it goes away when the rules that the fuzzer disabled are enabled again.
Two things in its generator had to change for that, and both are limits that
[compatibility.md](../docs/compatibility.md) lists. Its subquery that looks a row up by `id` now leaves out ids that a write has repeated, since PostgreSQL
meets that second row or not depending on how early an EXISTS or ANY stops; the plain lookup remains as a pattern in which nothing stops early. And it puts no subquery that can fail into the condition of a FULL JOIN.

`FUZZ_SEED=520000 FUZZ_ROUNDS=60 cargo test --workspace --test fuzz` then had 29,431 statements agree, and none fail on Ledgerline alone. One gave
**wrong rows**, as it also does at `2ae11d2`, and it has no subquery. A run-time filter is not exchanged if its build side is replicated. But a join above
had narrowed each segment's copy of that build side by a filter of its own, so each segment dropped rows that others needed before it broadcast them.
My fix (`00a6e1c`) kept such a filter out of that build side. The same bug was found a second time and fixed by exchanging the higher filter,
which keeps its use, so that fix stayed. The cases are `filters_of_replicated_builds.sql` and `stacked_runtime_filters.sql`.

From seed 530000, 19,620 more agreed and one did not. That was the generator's mistake: its COALESCE could draw NULL as the value that was
to keep a row from the subquery, so the row did reach it. The generator's guard is now never NULL there.

## What is left

- A correlated LIMIT under `<>`, or under two inequalities, still pairs each outer row with every inner row that matches. It needs a join that
  stops at its first match and returns it.
- A subquery that PostgreSQL stops reading early can fail here on a later row. So can one without effects whose guard is volatile, or one whose guard has over 2,000 nodes.
- A join whose *probe* side is empty still computes its build side, if that probe side is large or costly, or the join is a subquery's mark or single join.
- NOT IN on several columns compares each row that has a NULL field with all rows of the other side.

`subqueries.sql` and `unreached_subqueries.sql`, in `crates/cli/tests/sql/scripts`, compare the answers with PostgreSQL's.
