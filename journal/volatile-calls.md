# Volatile calls: rules in place of PostgreSQL's plans

## The problem

Each difference from PostgreSQL in the number of calls had been mended by a pass that predicted PostgreSQL's plan: which queries it merges, which window stops early, how far a
limit reads. The list of open bugs grew all the same, and its seven worst were of this family. Most of their statements differed only by a gap in a sequence. Beside them
three everyday ones were wrong: a sample of a join was torn beside a subquery or under a LIMIT, and a LATERAL aggregate gave all rows one value.

## Options

| Option | Outcome |
| --- | --- |
| Go on imitating | Not tried again. PostgreSQL's own counts change with an index, or with the order on disk. |
| Fence every volatile node, and let nothing pass | Not built. `SELECT * FROM (SELECT pid, pg_terminate_backend(pid) ...) q WHERE pid = 5` would end every session, and a lookup in a view with a VOLATILE function would call it for every row. |
| Decide each call's rows once, then fence it, and refuse an effect whose rows are not known | Chosen. [docs/volatile-calls.md](../docs/volatile-calls.md) has the rules. |

The binder puts a volatile condition on its FROM item, since it has not yet joined in the condition's subqueries. The planner had to find and move those, with eight sets of marked
columns to help it. One pass then anchors the outer columns of volatile subqueries, and one repeats a reader's conditions and limit beneath `nextval` and effects, and fences them.
The fence is the node that `OFFSET 0` already made, so every pass knew it. The census now checks it.

## Lines of source

| Crate | Before | After |
| --- | --- | --- |
| planner | 20,425 | 18,334 |
| executor | 23,618 | 23,355 |
| dispatch | 4,550 | 4,502 |
| plan | 3,874 | 3,847 |
| sql | 27,332 | 27,514 |

About 3,690 lines went and 1,440 came. Eleven files of 2,497 lines were deleted, and five of about 900 added, of which one is the list of passes.
`is_volatile` is still named in 103 files, down from 108. A `random()` has no fence, so that conditions sink past it, and each rewrite that copies or moves an expression must still ask.

Of 40 plans for everyday statements, those of INSERT ... SELECT with a serial column, upserts, `WHERE random() < 0.01` and `ORDER BY random() LIMIT` did not change. Nothing was timed.

## What failed on the way

- Rule 3, taken literally, made `FROM t, (SELECT 0.1 AS share) c WHERE random() < c.share` keep all rows or none. A constant column now counts as no item.
- At first no condition with a subquery passed the fence. `WHERE id = (SELECT max(id) ...)` on a view then called its function for every row. An uncorrelated subquery now goes along, and is computed twice.
- Putting an effect last in the binder was not enough. Postponing a subquery let the effect overtake it, which a test showed only once no row passed that subquery.
- Every uncorrelated item in a plain LATERAL query was at first computed once. That broke rule 2 for a list that mentions the outer row.
- With `setval` in the place of `nextval` in 228 old statements, those with a window beside the call had their effect for rows that a bound on the rank drops. They are refused now.
- A sampled item in a correlated subquery was paired with every outer row, if only a join linked the two. It is now joined to the distinct keys of its partners first, which reads those twice. Keeping one verdict for each numbered row, after the join, was not built: numbering gathers the item on one segment.
- A test of the other side of an outer join or a LATERAL item was taken to spare no row, so `(SELECT pid, pg_terminate_backend(pid) ...) a LEFT JOIN b USING (pid) WHERE b.pid = 5` reached every row. Comparing the set of affected rows with PostgreSQL's, in 519 generated statements, showed it.
- A sorted item was computed once for all outer rows, in the belief that PostgreSQL keeps a sort's rows. Beneath a LIMIT it does not, so `ORDER BY random() LIMIT 3` gave every outer row the same three.

## What was given up

- `nextval` leaves gaps beneath an outer LIMIT that cannot be repeated beneath it. The executor's gates and forecasts are gone, and only effects are paced.
- A condition that calls `nextval` twice no longer gets adjacent values. It also no longer runs a row at a time on one segment.
- `currval` in a subquery beside a `nextval` is refused, where some forms gave PostgreSQL's value. So is an effect beneath a LIMIT over a UNION ALL or a subquery.
- A volatile LATERAL list, or a volatile condition on one item, may fail for a row that a later join drops.

## Where the rules are kept

| Module | Its part |
| --- | --- |
| [sql/src/query/conditions.rs](../crates/sql/src/query/conditions.rs) | Puts a volatile condition on its FROM item, and an effect after all other conditions. |
| [planner/src/volatile](../crates/planner/src/volatile/mod.rs) | Keeps a volatile subquery correlated. Gives `nextval` and effects the rows that are taken, and puts a *fence* above them, which no later condition passes. |
| [planner/src/census.rs](../crates/planner/src/census.rs) | Checks after each pass that no call is copied, hoisted or dropped, and that pushdown has taken no call past a fence. |

[volatile_rules.sql](../crates/cli/tests/sql/scripts/volatile_rules.sql) and [the fuzzer](../crates/cli/tests/fuzz/volatile.rs) test the rules as properties.
