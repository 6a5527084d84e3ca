# Probing a slow statement for empty inputs

## The problem

The [fuzzer's long runs](right-answers.md#a-million-at-a-time) left 3 to 5 timeouts in a million statements, and 21 scripts that repeat one.
Four of those were already quick. Each of the other 17 was run while `gp_stat_query_nodes` was read, and set beside PostgreSQL's EXPLAIN ANALYZE.
None was stuck. Each was forming the pairs of a join, on a skewed key or on none.

| Why the result does not need those pairs | Seeds |
| --- | --- |
| An input of a join, or a join of two inputs, is empty | 1103006, 1105021, 1110074, 1209048, 1226045, 1308015, 1308047, 1327053, 1402004, 1503030, 1507007, 1511004, 1528021, 5005031 |
| The planner chose the wrong cross product | 1506000 |
| One side of an INTERSECT is empty | 1518047 |
| A correlated subquery's join is empty for every outer row, by an equality that passes through a recursion | 1324010 |

So the guess that WITH queries should be computed on demand covered only a few. In most, the huge join is simply the side that is built first.
PostgreSQL is often just lucky in its order: it too tries one side first, and the fuzzer drops the statements in which that side is the huge one.

## The options

- **Compute WITH queries on demand, and look at a join's probe side before building.** That is PostgreSQL's way. It helps only when our order of joins
  is as lucky as its own, and all sites would have to agree on each step, since [phases](execution-order.md) have one fixed order. Not built.
- **Run both sides of every join at once, and cancel one when the other ends empty.** It doubles the memory that a plan holds, and undoes the argument
  against deadlock. It also misses two tables without a match that the plan does not join to each other, as in 1308047. Not built.
- **Ask separate small queries, and only when a statement proves slow.** This was built. It needs no change to the executor or to a format,
  does not depend on the order of joins, and costs a quick statement one timer.

## How it works

`planner::emptiness` cuts the decorrelated plan into regions, in which every output row comes from one row of each part. It makes a `LIMIT 1` query for
each part with its predicates, for each two parts that a predicate links, and for each filter and join. If one returns nothing, the region becomes an empty VALUES.

`dispatch::probes` starts them once a statement has run for 2 s, and 5 µs more for each row that a segment scans. So a statement over a billion rows a segment
is left alone for over an hour. They run one at a time on the statement's snapshot, and each gets a quarter of the time that has passed.
The statement goes on meanwhile. It is started again only if a join can be dropped and its client has seen no row. There are at most three rounds.
These constants were chosen by reasoning, and not tuned.

At first probes were admitted like any query. A review found two faults in that, by reading. A probe that needed memory held by its own statement
stood at the head of the queue for its whole budget, and no long query could pass it. And on a busy cluster, where every statement is slow, each would have
run a probe beside itself. Now the cluster runs one probe at a time, which starts only when no query can, and takes no place in a class.
A query can still wait for the memory of that one probe.

A statement with a volatile function is never probed, and nothing that writes is run or dropped. A WITH query with a LIMIT, a window or a sum of floats may give
other rows the next time, so it is not probed for one reader while another remains.

Its switch is the rule `emptiness_probes`, which the fuzzer disables only for statements on small tables. Seven of the 17 timeouts had every rule disabled,
which is just when plans are worst, and they would time out again without it. The fuzzer forces the probes for a tenth of its statements instead, since few are slow enough to reach them.

The wrong cross product had a cause of its own. A subquery that can fail waits for the joins beneath it, a cross join among them. The greedy search took the smallest
cross product, and not the one that the subquery waited for, so the equality on the subquery's result was never a join's key. It now takes that one first.

## Results

Each script was run with its own switches, in a development build on a machine that was heavily overloaded, so the times are rough.
Before, each of the 17 had passed the fuzzer's 120 s, and was seen again to be far from done when it was stopped after 6 s.
Now all give PostgreSQL's answer: 1506000 in 0.3 s, and the others in 3 to 12 s, most of it the wait before the probes.

The first version left three besides 1506000. It dropped a predicate on a computed column, where it now substitutes the expression (1503030).
It did not know that INTERSECT needs both sides, which the binder's filter on the two counts now shows (1518047). And it stopped at a recursion,
where it now follows the columns that each round passes on unchanged (1324010). **Those three were added to fit these scripts**, so fresh seeds
may well find another shape. A huge join whose result is merely small, or is cut short by a LIMIT above a sort, is still computed.

## What it does not do

- A restart throws away the work done so far, even if the dropped join was not the slow one. Nothing tells the coordinator which join is slow.
- Until the probes start, the needless join runs. These statements take seconds, where PostgreSQL takes milliseconds.
- Probes do not appear in `gp_stat_queries`. The restart is logged, and counts as an attempt.
- EXPLAIN (ANALYZE, RULES) also lists the rules that planned a statement's probes.
- It was not measured with many long queries at once.
