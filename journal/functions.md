# Functions

## The problem

None of the functions in a sample of Greenplum users' repositories could be created. They are of two kinds: small SQL functions that are applied to every row, and PL/pgSQL functions that
drive a load. The first kind must cost nothing. The second must be able to run any statement, in the caller's transaction.

In PostgreSQL, an expression calls a function, which runs a statement, which evaluates expressions. Here expressions are evaluated on batches, by workers that never wait, on other machines, and
perhaps twice after a failover. So the question was where a statement inside an expression can run at all.

## Options

| Option | Why, or why not |
| --- | --- |
| Let a running query call back into its session | A query that is tried again would repeat the function's writes. The inner query would wait for admission behind the outer one. Not built. |
| Compile PL/pgSQL into one query, as SQL Server's Froid does | It would run on the segments, but covers neither loops, dynamic SQL nor handlers, which is what loads use. Not built. |
| **Inline what is one SELECT. Make constant calls before planning. Interpret the rest for each row, without statements.** | Chosen. |

**Constant calls.** The binder stops at a call whose result it lacks. The session makes the call, and binds again with the result as a constant. So a function's statements are ordinary statements of the session, with their own
retries, and the outer query can be tried again without calling it twice. A statement with n such calls is bound n + 1 times.

That would be wrong for a call that PostgreSQL makes never, or once for each row. So [only calls in a few places](../crates/sql/src/routine/once.rs) may write. Any other is tried without the right to, and if it fails, the error is
kept as an expression that fails when a row reaches it.

**The parser.** libpg_query has PostgreSQL's PL/pgSQL parser, but its output does not say which block declares a variable, so shadowing and the moment of initialisation are lost. We read the structure ourselves, with
PostgreSQL's scanner, and give each expression to the SQL parser.

**Handlers.** `EXCEPTION WHEN OTHERS` is common in loads. If it caught our refusals or a failover, the function would go on and report what PostgreSQL never would. So those pass every handler.

**Materialized views** are tables with a stored query. REFRESH is TRUNCATE and INSERT in one transaction, which already left readers alone.

## What went wrong

- The test scripts passed at once, and that was the warning. The runner cut statements at the semicolons inside `$$`, so both servers were sent the same fragments and refused them alike.
- A body without FROM was first inlined as a subquery, so it could not stand in a CHECK, and `GROUP BY f(x)` did not match `f(x)` in the select list.
- Trying a constant call of a recursive function, in a branch that was not taken, recursed until the stack's limit.
- CASE computes a branch for all rows when that is cheaper, and retries if that fails. A user's function can loop for ever on the other rows, so that is now off beside one.

An independent review then found three ways to store wrong data, none of which the scripts had reached:

- ADD CHECK bound its query apart from the statement, so the NULL that stands in for a call's result stayed there, and every row passed.
- A function is VOLATILE unless it says otherwise, and then sees its statement's own writes. `INSERT INTO t SELECT next_id() ...` stored 1, 1, 1 for 1, 2, 3. The guard was only on interpreted calls.
- ATTACH PARTITION took a materialized view.

The stand-in also made `GROUP BY x % f()` fail, since one of the two calls had its result before the other. Equal calls now share one.

A second review found that the cures were too narrow:

- **A write was lost with no error.** In `SELECT 1 FROM f() WHERE true`, pruning dropped the unused column, and with it the call that would have been refused. Only projections kept what has an effect. Now VALUES, aggregates and windows do too, and an unused `nextval` or `setval` is kept as well.
- **One form stayed wrong** until [later](bugs/unused-subquery-drops-its-write.md): `SELECT count(*) FROM (SELECT (SELECT f())) q` made no call. Keeping its join regardless (`2a55b7a4`) mended that, but made the call in `CASE WHEN false THEN (SELECT f()) END` too, which is worse. Keeping the expression that reads it (`e9b5296a`) missed the bare form, and by a review could make the call under EXISTS or for no row. The binder should mark such an output.
- A VALUES that holds a subquery is planned as a UNION ALL, which the guard on a statement's own writes did not know. The guard now takes in every UNION ALL. That [was](bugs/upsert-with-a-function-that-reads-its-table-is-refused.md) too wide: a MERGE or ON CONFLICT DO UPDATE was refused if a volatile function in it reads its table, though PostgreSQL could call it first.
- Keeping `nextval` made it run in the select list of an EXISTS, which PostgreSQL discards. That is refused now.

## Not done

Constant calls are still made between bindings. [calls-in-the-plan.md](calls-in-the-plan.md) has the steps away from that, and those that have been taken.

Nothing here was timed. PL/pgSQL for each row runs on one coordinator, so it does not scale; Greenplum runs it on the segments. That needs the interpreter's expressions compiled into the plan, which [was done later](functions-over-batches.md).
