# What reviews found and did not mend

An independent review judged each finding that had neither a fix nor a test. Those that are bugs now have a reproduction and a `bug-NAME.md`.

## Bugs that a test shows only in part

They are in the README's known issues.

| Bug | What its expected failure leaves out |
| --- | --- |
| [Fixes that wait for `raise-version`](bugs/an-upgraded-cluster-keeps-some-bugs-until-its-version-is-raised.md) | It shows three of those that `docs/deploy.md` lists. Each of the others has a test at the newest version. |
| [Drivers that wait for a machine without power](bugs/asyncpg-waits-for-a-machine-that-has-lost-power.md) | It shows asyncpg, and not JDBC's large write. |

## Not bugs

| Finding | Reason |
| --- | --- |
| `(SELECT k % 2) IN (0, 5)` under `ROLLUP ((SELECT k % 2))` is NULL in the total row | The key is NULL there. PostgreSQL 15 shows it so too, but computes the expression from one of the group's rows. Without the subquery it agrees with us. |
| `calendar LEFT JOIN sorted` has its unmatched days last | Nobody wrote the calendar's order. |
| `unnest` of an array in a column comes to the client in another order beside a join | The array is a value, and nobody wrote an order for its elements. That of [a sorted subquery in the call](bugs/unnest-of-a-sorted-subquery-loses-its-order.md) is kept. |
| A recursion's rows change their order through a join with one row, or a filter on `row_number() OVER ()` under a correlated limit | Nobody wrote that order either. |
| Both sides of a join are sorted, or a product has several rows on each side | Which order survives depends on PostgreSQL's plan. |
| The isolation specs `partition-key-update-2`, `-3` and `ddl-dependency-locking` | The first to commit wins. The outcome, with its 23505 or 2BP01, is PostgreSQL's for the order of the commits. |
| Two upserts in opposite orders get 40P01 | So do two UPDATEs, and a retry mends it. |
| A statement with over 32 MiB of write set gets 40001 if its primary is lost | A statement in flight may fail with a retryable error. |
| A second `options` in the JDBC URL drops the heartbeats | The user has replaced the printed setting. `docs/deploy.md` says how to add to it. |
| A product under 1e-4000 fails with 22003 | That is the limit of a numeric, and no wrong value. |
| `gcd` of long rates is inexact | It depends wholly on the last digits of a quotient, whose precision is the implementation's. |
| An old view whose aliases swap its table's column names answers otherwise | It now gives PostgreSQL's answer. |
| `string_agg(DISTINCT '1', ',' ORDER BY '1')` is answered, where PostgreSQL gives 42P10 | It has only one possible answer. |
| Later fields of a row comparison are computed, and so are their draws | The order of evaluation is open. |
| A detached table keeps its parent's checks | [As in PostgreSQL](bugs/suspicions-rights.md). |
| A portal checks an inlined function's tables at Bind and `pg_authid` at Execute, the reverse of PostgreSQL | It shows only if the role changes between them, and [gives no right](bugs/suspicions-rights.md). |
| A FOR UPDATE cursor returns a row that its own transaction updated after DECLARE, where PostgreSQL skips it | PostgreSQL documents that a cursor does not see such changes. |
| A cancel waits a second for the parsing of 1 MB | It is late, and not lost. |
| A named portal of DISCARD ALL keeps its name until Sync, and a FETCH of its own portal gives 34000 for 55000 | A portal lasts as long as its transaction, which PostgreSQL ends early there. The FETCH fails on both. |
| A cursor's table can be truncated or altered in its transaction, where PostgreSQL gives 55006 | The cursor goes on reading its own snapshot. |
