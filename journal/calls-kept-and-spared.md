# Calls that were dropped or added while counting them

An independent review compared some 400 statements with PostgreSQL and with the build before calls were counted. `calls_kept_and_spared.sql` has a test of each mend.

- **An outer filter came between a limit and its calls.** `(SELECT id, nextval(...) ... ORDER BY id LIMIT 5) q WHERE id > 3` numbered its rows 1 and 2. The calls now have a fence above them.
- **A sample in a correlated EXISTS was drawn again for each outer row**, in quadratic time. PostgreSQL makes a join of it. A volatile part that uses no outer value is now drawn once.
- **A subquery whose volatile parts are all drawn once was still computed for each outer row.** It is lifted again.
- **A PL/pgSQL function that is VOLATILE only by default made correlated subqueries quadratic**, and was refused where it chose a replicated table's rows. In a subquery it now counts as volatile only if
  its body, or one that it may call, has a quoted name, RAISE, ASSERT, or a word that names a volatile built-in function or a view, or begins a statement with an effect. [A later review](calls-in-subqueries.md) tells more. An interpreted output waits for ORDER BY and LIMIT, whatever its volatility.
- **Calls that PostgreSQL does not make:** in a left join to a grouping that nothing reads, beyond the LIMIT of a WITH query's reader, beside a typed NULL, and for an ORDER BY that repeats an output.
- **DISTINCT failed with 42P10** when its keys had a volatile aggregate. Those keys share the calls of equal aggregates again.

**Cost:** No format changes. An EXISTS with `random()` in its own WHERE still tests every matching pair of rows, where PostgreSQL stops at the first that passes.
