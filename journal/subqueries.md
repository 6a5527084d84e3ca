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

`bench/subqueries.sql` has 1,000,000 outer and 2,000,000 inner rows. Run it with `psql "$DSN" -f bench/subqueries.sql`.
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
  The binder now carries the branch's condition into the divisor, and into the join that checks for a second row.

## What is left

- Other failures inside a subquery, such as a bad cast, can still be raised for a row whose branch is not taken.
- Joins are removed innermost first, so a domain can itself be correlated and is then copied with each level. Twenty
  levels of non-equality aggregates, each using the outermost row, did not finish in 15 s on 20 rows, and 25 levels of
  NOT IN are refused with 54001. Neumann's later top-down method would avoid the copying.
- NOT IN on several columns compares each row that has a NULL field with all rows of the other side.

`crates/cli/tests/sql/scripts/subqueries.sql` compares the answers with PostgreSQL's.
