# Testing with other people's queries

Our own tests hold the cases that we thought of. These suites were written by people who never saw Ledgerline.
[compatibility.md](../docs/compatibility.md) has the results; this is how each was made to bite, and what it found.
All times are from a 32-core machine with a load average near 100, so they are upper bounds.

## sqlsmith

sqlsmith reads tables, operators and functions from `pg_catalog`, so it reads them from a PostgreSQL with the same tables,
and only prints its queries. Left alone it would mostly call functions that we lack, and test the binder's first error.

- A list of our functions in the script would go stale. Instead the script asks Ledgerline to bind each of PostgreSQL's operators and
  functions over our types, and puts views of the 670 or so that bind in place of `pg_operator` and `pg_proc`. Nine statements in ten are then answered,
  and nearly all the rest fail on a value, such as an overflow.
- Its constants are nearly all NULL, which fold away before any function runs. Four in five are replaced by extreme values.

In its first 30 seconds, 36 of 3,369 statements panicked in the join graph (7053c72). The panic was caught, and cost only the statement.

sqlsmith does not check answers. Once, by hand, 6,834 of its queries that both systems answered were compared too, without their
LIMITs. Nine differed by a `char(n)`'s padding after a cast to `bpchar` (59e5d91), and one by `pow(NaN, covar_pop(...))` of constants.

## Garbage

Noise stops at the first length or checksum, so most garbage is a proper conversation that is then damaged. On the internal
ports it knows the cluster's id and makes good checksums. Of 8,324 such connections, all but two were greeted back, and
over 400 calls decoded and reached a handler. That harmed nothing, and we wrongly concluded that it could run beside sqlsmith.

**The first full hour failed** (64c1a9f, seed 4). No process died or panicked, but after 40 seconds a random call was a valid heartbeat with
epoch 13101110543017254, and segment 0 obeyed it and became a spare. Every query that needed it failed from then on, so only 5,709
statements ran, and yet `status` said that the cluster was healthy. Half an hour in, the coordinator became unavailable too; we guess at a
forged Raft message, but the logs do not say. The script then stopped before it had read the memory peaks.

Ledgerline was not changed: it trusts whoever knows the cluster's id. The script was wrong to expect service to survive valid orders
from a trusted peer. Its first replacement (67c2bd2) gave up too much, as a review found: no garbage reached a handler while statements ran,
and nothing but the processes was checked after forged calls. Now there are two rounds, both beside sqlsmith. In the first, three
in four of the greetings have the real id and are followed by anything but the nine calls that give orders; any 40001, 57P01 or 57P03 is a fault.
The second is the original attack, and is excused only unavailability. Both passed at 3,000 statements, and at 55 seconds with seed 4.

Peers now [prove that they are members](members-and-tls.md), and the other defects that this hour showed are fixed:

- **A copy that was ahead of its leader** answered heartbeats while it refused all work, so `status` said healthy and nothing repaired it. The leader could have
  compared epochs, but a term from the future does the same harm and is in no report. So the copy refuses such heartbeats, and after fifty in a row starts over (67ee02c).
- **The coordinators' outage** had not come back when only Raft's calls were forged. It did once each forgery was sent at every length, as the old decoder had ignored
  trailing bytes: 13 silent outages in 150 seconds, on three clusters at a time. Each followed a heartbeat or a snapshot of a later term that its supposed sender had not won. In the one that we traced,
  it named the sitting leader. That became a candidate in the new term and yet went on sending its old heartbeats, so no poll for an election could succeed.
  No coordinator sends such a message, and now none accepts it (09fa00f). It fits the hour's symptoms, but that run's logs cannot confirm it.
  The same forging afterwards gave no panic and one outage: a member's forged request for a *vote* in the leader's name can still do it. That is **not fixed**.
- **Unfinished frames** share one budget of 65 MiB, and a very long one waits until the process has room (5086365, 4f32be0).

The script (87dcc00) keeps both rounds. Garbage that begins properly now gets a real login or proof of membership, so it still reaches the handlers, and a round fails if none was answered.
A third sender has no secret: it forges orders behind false, replayed and relayed proofs, spoils TLS and logins, and sits on 5,000 sockets. It fails the run if it is told
one byte more than the challenge.

**The next hour on a plain cluster was void** (09fa00f, seed 4). After three minutes sqlsmith called `pg_cancel_backend` on itself for each row. The rest of the batch
cancelled the ROLLBACK that followed, so every later statement was refused with 25P02, which the script did not count as a fault. We stopped it after 45 minutes.
Now a statement cancels itself only once, nothing cancels ROLLBACK, and the script checks that it worked (627b98d). A repeat of that hour was begun, but its script was gone after some
25 minutes without printing a result; the cluster was still whole, with no change of roles and no copy above 193 MiB. So that round has passed its hour only with `--secure`.

**Two hours beside that one passed**, on the same commit and seed, with the load average between 90 and 230: the first round with passwords and TLS, and the second round on a plain cluster.
[compatibility.md](../docs/compatibility.md) has the figures. They met the same `pg_cancel_backend`, and escaped it by timing.

Size did harm too, before there were secrets. A listener greeted first, so a stranger could echo the greeting and pass for a peer, who may send
frames of 65 MiB. Five unfinished frames took a host process, a primary or a mirror to 312-316 MiB, over the cap of 256. Having the dialler
speak first (6ad6986) stopped that for strangers, but not for whoever knew the id.

## TPC-H and TPC-DS

The data and texts come from DuckDB's extensions, whose queries order their rows fully at these scales, so answers are compared in order.
PostgreSQL is the slow side. With nested loops, TPC-DS 14 had not finished after four minutes, and 95 and 64 took 114 and 54 s;
without, 2, 5 and 1 s. Query 1 rescans a CTE for each row whatever we set, and took 150 s. So its answers are cached outside the
repository, by query text. Digests in the repository would spare a new machine those minutes, but could not show what differed.

120 of 121 were right at once. TPC-DS 39 divides a deviation by a mean, and differed in the sixteenth digit, because PostgreSQL's
`stddev` keeps one place fewer than its own `sqrt(variance)` (d822248). The tolerance was not widened.

## sqllogictest

The plan was to ask PostgreSQL only where we differ from SQLite. But it costs a fraction of what our cluster does for a query, and the corpus
records only rounded values, so every query goes to both, and names, types and text must match. The whole took 14 and 18 minutes on about ten cores.

The first run gave one wrong answer in 5.46 million. Integer division took a divisor of *one row* for a constant, and divided by
the value that lay beneath its NULL (a82c1d1). A sample of 100,000 queries had not met it, so run the whole after changing a kernel.

## PostgreSQL's and Cloudberry's regression SQL

An independent review ran other projects' SQL and found wrong answers that five million of our own queries had missed. `bench/compatibility/regress.py`
makes that repeatable. None of that SQL is in this repository; the cases in our scripts are our own.

But for what is [Greenplum's own](bugs/checks-that-had-been-weakened.md), the suites' expected files are of no use to us: they hold plans, messages and another DateStyle, and after the first refusal every later line differs.
So each statement goes to a live PostgreSQL 15 too. Three problems had to be solved.

**Keeping the databases equal.** One statement in seven is refused. A list of statements to skip would go stale, and would hide what it listed.
Instead each statement runs in a transaction or savepoint of its own on both sides, and is kept only if both succeeded and agreed. A write's answer includes its
table's rows afterwards (up to 20,000, or 200 after plain VALUES), so a wrong write is reported where it happens. The price is that an error never aborts a
transaction block, so that behaviour is left to `transactions.sql`. PREPARE and FETCH survive a rollback, which we had forgotten; the first run reported their echoes.

**Telling a wrong answer from one that SQL leaves open.** Excusing every query with LIMIT, a window or `array_agg` would excuse the queries that are most likely to be wrong.
Instead, when rows differ, PostgreSQL is asked eight more times: with its tables shuffled, with other plans, and with the ties of ORDER BY and `row_number()` broken.
Columns that never change must still agree with ours. That excuses about 180 statements. At first it shuffled only tables, and reported four ties; now it also shuffles each subquery and VALUES list in FROM that has no ORDER BY.
Where no column is stable, as under a LIMIT without ORDER BY, only the number of rows is checked.
The rules that go by words, for the clock and for the catalogs, at first excused types as well as rows, and hid that `current_database()` was `text`. Now they excuse only rows.
An independent review found them still too wide: any name that ended in `_timestamp` passed for the clock, and any mention of a catalog excused 503 statements. Only the 86 that read
sizes, statistics, locks, settings or the version are excused now. The other 417 are reported under a verdict of their own.

**Safety.** The suites run shell commands and load C functions. Backslash commands are only read, only listed kinds of statement are sent, and PostgreSQL's role has no privileges.
That last costs 485 statements. Roles and grants are not run at all, nor the 261 statements that need a variable from `\gset`.

| Of 150,335 statements | 2ae11d2 | After the fixes to types, functions and sessions | With PostgreSQL's grammar | After the fixes to the binder | After the fixes to the catalogs |
| --- | ---: | ---: | ---: | ---: | ---: |
| different rows, with the four ties | 105 | 18 | 15 | 0 | 0 |
| different names, types or tag | 116 | 81 | 44 | 42 | 0 |
| answered where PostgreSQL fails | 173 | 139 | 1,956 | 30 | 51 |
| blames a query that PostgreSQL answers | 1,002 | 629 | 144 | 59 | 40 |
| another SQLSTATE | 1,672 | 1,600 | 183 | 51 | 59 |
| different rows from the catalogs | excused | 417 | excused | 421 | 1 |
| internal error | 6 | 6 | 6 | 0 | 0 |

Most of the fall in the fourth row is honesty and not function: JSON's operators, for one, now give 0A000.
Only the last two columns' runners shuffle subqueries, so the ties left the first row without a change to Ledgerline.
Of the catalogs' 421, at most a quarter became the same answer. In the last column 221 statements agree by [rules](catalogs-beside-postgresql.md), and 92 list built-in objects and are not compared.
The runner then still failed, on 151 statements. [compatibility.md](../docs/compatibility.md) has the present counts.

### Mending the binder

- **`OVER (w)` on a window with a frame** is the 1,956. Greenplum takes it and PostgreSQL does not. We first followed Greenplum, and now follow PostgreSQL, which is the reference.
  The price is that some 1,900 of Cloudberry's window queries compare only an error.
- **A grouping key is an expression and an output**, not an expression alone. Two outputs with one expression can be in different grouping sets.
- **A key that holds a subquery** was not recognised inside a larger expression, because each copy of the subquery is bound to a column of its own.
  Comparing plans would need an equality that ignores column ids. Instead the keys' syntax is noted first, and every copy takes the first one's value. So `t.a + (SELECT 1)` still
  does not match `a + (SELECT 1)`, and gets 42803. The fuzzer now generates such keys.
- **A chain of UNIONs** was typed all at once. PostgreSQL goes pair by pair, which changes values too: an integer that meets a `real` and then a double is rounded.
  A node for each pair would make a chain of 10,000 too deep, so a new node begins only where a type changes.
- **The collation POSIX, a subquery in FROM without an alias and `VACUUM (PARALLEL n)`** were refused when the binder's column was counted, because PostgreSQL 15 fails on some
  or all of their uses. That broke working queries and corrected no answer, so they are accepted again, and the 30 became 51.
- **The catalogs' types** could be refused as outputs, but then so would `SELECT * FROM pg_class` be. They have since become types of their own.

### Failing where PostgreSQL fails

Release 0.1 answered 51 statements on which PostgreSQL fails. None gave wrong rows, but a statement that works only here cannot be checked against the reference.

- **Collations.** Deriving them as PostgreSQL does needs a collation on every column, which is a new catalog format, to tell apart names that all compare bytes.
  Refusing POSIX outright had broken working queries. So a statement may name only one, a table's column only C or `default`, and a replaced view the ones it had.
  The price is that the suites' tables
  with a POSIX column are no longer made, and their queries no longer compared.
- **COPY FREEZE** was not refused, because `pgbench -i` sends it. The transaction's catalog changes since its last savepoint already say whether the table is new.
- **`1/0` where no row reaches it.** Failing wherever constant folding fails would blame queries that PostgreSQL answers, since it prunes before it folds, and would make
  errors depend on which rules are on. A separate pass looks only where PostgreSQL surely computes, and only for division by zero.
- **A FULL JOIN without an equality** stays accepted: PostgreSQL's 0A000 says only that it has no plan for one, and Greenplum's users join on `IS NOT DISTINCT FROM`.
  The runner gives PostgreSQL `ARRAY[a] = ARRAY[b]`, which means the same, compares as usual, and counts these apart.
- **A FETCH that reports a later row's error** was in a cursor without ORDER BY, where any row may come first. The runner repeats the cursor's fetches in PostgreSQL
  with the rows in other orders, and accepts the error only if that same FETCH is then the first to fail. Cursors still compute a batch at a time, even ordered ones.
- **Named windows** are now stored as they were written. No rename can touch a window's name, so writing them in place had protected nothing.
- **A subquery without an alias** stays accepted. The runner adds an alias wherever PostgreSQL 15's error points, compares as usual, and counts these apart.
- **DISTRIBUTED BY** is hidden from PostgreSQL, so our errors about it looked wrong. The runner now has PostgreSQL check the list for repeated and missing columns.
  `DISTRIBUTED BY (random)` looked like our bug, but was the runner's: in replacing `random()` by a constant it had renamed the column.
- **Ties in a ROWS frame** made one query differ in one run of three. PostgreSQL reuses another window's longer sort, so shuffling its table never showed that the answer
  is open. The runner now breaks such ties at random, as it does for `row_number()`.

### Mending the class

Most of the wrong rows came from reading dates. Our readers had been written from PostgreSQL's manual, and collected a date's numbers in order to assign them last. PostgreSQL decides
each token as it comes, so patching each case would have left the next suite's cases. The readers of timestamps, intervals and `to_timestamp` now go by the same order
of decisions, and `bench/compatibility/expressions.txt` puts their inputs together at random. With `--per-template 2000 --zone America/New_York`, of some 125,000 expressions 1,248 had
another value and 858 were wrongly accepted before. Afterwards 19 were wrongly accepted, and 38 had another value, in two corners of `to_char` that were then mended too.
A fresh seed then gave one other value, for a Julian day beside an ISO week, which is mended as well.

That found what neither suite has:

- `1e23` and some large `real`s were shown by digits that lie exactly halfway to the next float.
- `nullif` of a timestamp and a timestamptz moved a time that the clocks skip.
- By reading, `1e-45::float8::numeric` was 0.

Where PostgreSQL's `to_char` ends its text early by accident, we refuse rather than copy the accident. `cbrt(27)` is 3.0000000000000004 in glibc and 3 in Rust, which is right;
we call glibc, since the reference is PostgreSQL's answer. `round(1.5, 50)` is now refused with 0A000, because a `numeric` has no room for the zeros, and `length` of its text showed that.

`current_setting` was first made merely volatile, so that it is not folded while planning. That was not enough: the binder computes effects after the other outputs, and columns are computed
one at a time. It is right for a plain SELECT list, and other statements that set and read one setting are refused.

Three of our first fixes were refusals of things that people use, and the review turned them into answers. `distkey::int2[]` has a type of its own, which shows to clients as
an array but starts at 0; dropping the cast inside calls would have been less code, but would not have survived a subquery. A sum of `real` is rounded after each term if the query
orders the terms, and otherwise keeps the more accurate double. `round(x::numeric, 2)` answers for a tiny float, since the digits that do not fit cannot change the result.

## Failing at the right time, for the right reason

Release 0.1 blamed 27 statements that PostgreSQL answers, apart from those with a bad DISTRIBUTED BY, and gave 47 another SQLSTATE. Most were checks made in another order. These needed a decision:

- **Far dates in comparisons.** PostgreSQL has operators for mixed types, and we cast one side. New functions would have been a new format, and would have hidden
  the cast from the rules that prune files. So the plan is unchanged, and the evaluator lets an implicit cast directly beneath a comparison saturate. The key of a hash join
  is computed apart from its comparison, and still fails.
- **A negative or NaN RANGE offset** fails in PostgreSQL only when a key is measured by it. The bound is now an expression that fails for any key but NULL. It is made of
  functions that 0.1 has, in such a way that a segment of 0.1 fails too.
- **HAVING without keys or aggregates** does not run its input. The binder drops it, and not a rule, because switching a rule off must not bring an error back.
- **Writing to a catalog, a view that reads itself, and a late RESET of the transaction's mode** are 0A000. PostgreSQL 15 allows each, so our errors had blamed the statement for our own limit.
- **Not mended.** A cursor computes rows ahead, so its first FETCH may report the error of a later row. Failing one row at a time would not help, since segments deliver rows in no fixed order.

**A refusal that was taken back.** Each suite has one pattern of 3,000 quantifiers, which PostgreSQL finds "too complex" and we answer. To match, we refused any with over 1,000.
That also refused valid patterns, and the test of the memory cap met one. The limit is PostgreSQL's and not SQL's, so the refusal is gone, and the runner counts those two statements apart, as it does a timeout.

## The tests of other databases

We also ran the SQL of Materialize (with CockroachDB's logic tests), DuckDB, RisingWave, DataFusion, SQLite and Calcite through the same runner: about 94,000 statements, of which about
half gave rows or a tag on both servers. They were turned into plain SQL by rough text substitution, with large series cut to 3,000 rows. That conversion is not kept. Only wrong rows,
internal errors and hangs were followed up.

- **A correlated recursion whose step reads its round in a subquery** failed with XX000 in one DuckDB test, and simpler forms of it gave wrong rows. The equality with the domain was added
  to the condition of the subquery's join, but that condition is a guard, so the subquery saw the rounds of all outer rows. The equality is now a filter on the round's scan,
  and is decorrelated like any other.
- **A filter above EXCEPT** that tells `1.0` from `1.00` sank beneath the grouping, and removed the row that should have cancelled the other. It was found in another way at the same time,
  and that fix (07afb80) is the one kept. PostgreSQL does not push such a filter into EXCEPT, but does push it beneath a window, so there we differ from it.
- **`||` on an `int2vector`** gave an array that starts at 1. It is now refused, as it already was after a cast.

The other different rows were ties, choices among equal values, oids, the version, and PostgreSQL's own overflows. Two more were fixed later: `format_type` with a negative scale, and
`interval '1.999999999999999999 days'`, which was `2 days` here and the equal `1 day 24:00:00` there.

## Rare differences

[The manual](../docs/compatibility.md) has the differences that a user is likely to meet. These are the rest.
`bench/compatibility/probe_expressions.py` compares tens of thousands of expressions with PostgreSQL 15, and the scripts in `crates/cli/tests/sql/scripts`
compare statements.

**Refused with 0A000**

- `width_bucket` of floats so large that PostgreSQL 15 overflows and answers -2147483648.
- A row compared with an untyped literal, or a `ROW(a, b)` with an untyped NULL in IN or BETWEEN.
- A whole row of an aliased join inside an outer join.
- Mixing rows whose fields differ in their types, or outside a comparison in their names.
- Merging a cast `int2vector` or `oidvector` with other arrays, or returning it as one.
  A UNION ALL of which only the elements are read is accepted, as is a parameter or variable, and a CASE or COALESCE that chooses one for `unnest` or ANY.
- A `"char"` that is not ASCII, the word `DST` in a time, labelled fields such as `y2001m02d04`, and Base64 that goes on after its padding.
- `to_char` by pictures whose text PostgreSQL cuts short by accident, such as `99.MI`.
- `format_type` of a built-in type that Ledgerline lacks, or of an interval or a row type with a modifier.
- A view that depends on itself; RESET of a transaction's mode when SET would be too late.
- A view that replaces another and names other collations.
- A key of grouping sets as the fraction of a percentile.
- A view, default or constraint is refused (0A000) if one construct reads the same uncast literal as a moment and as something else, as in
  `CASE at WHEN 'today' THEN 'today' END`.

**Answered differently**

- A window whose frame's start moves adds its floats in another order.
- Some values that are malformed in two ways get the other way's SQLSTATE, and a few, such as the interval `PT7T`, are accepted.
- A constant division by zero or negative root also always fails in a subquery's output that the outermost select list or WHERE uses.
- A COLLATE clause inside an aggregate or a window function gives way to one outside it, where PostgreSQL reports a conflict (42P21).
  A view's column passes its collation to a PL/pgSQL record, `%ROWTYPE` or `%TYPE`.
- Under `"C.utf8"`, letters that are newer than the C library's tables have a case too.
- A correlated subquery that is volatile is computed for each outer row, and those rows are first numbered on one segment.
- A changed setting does not fail a fetch of the rows of a sort, those left at a commit, or the first ten of a function's loop.
  Among a cursor's rows without an order, a failing row may come at any point.
- An endless recursion is computed row by row only after a second.
- A key of grouping sets that is computed from constants, as in `ROLLUP (1 + 1)`, is NULL in the subtotals inside other expressions too, as PostgreSQL's manual
  says. PostgreSQL 15 keeps its value there.
- Five of PostgreSQL 15's own mistakes are not copied. It leaves out a sort key above grouping sets if a join made it equal to another
  beneath them. With EXCLUDE TIES its `first_value` gives NULL for some frames that do not hold the current row.
  A grouped subquery that compares a rank or a windowed count with an outer column keeps the result that it had for the first outer row.
  Its Memoize can give a LATERAL item's select list another outer row's values.
  And where a grouping set leaves out a key that holds a subquery, or a test that stands under NOT, it computes a larger expression
  of that key from some row, not from NULL.
- Some statements that PostgreSQL refuses are accepted: a subquery that names a grouping key which USING made by a cast or in a full join,
  a string column `v` under `GROUP BY v::text`, a FULL JOIN on any condition,
  a column of collation "POSIX" that a view or subquery made and that meets one of "C",
  and a recursive query or a replaced view that only gains or loses a `numeric`'s precision and scale, or changes a string's length.

**In the catalogs**

- A printed definition shows no implicit casts, shows USING as ON, leaves out a named window that nothing uses, and shows an ORDER BY or GROUP BY item that
  names an output as its number.
- The signatures of the types' input and output functions are placeholders. A `pg_node_tree` holds SQL text. `attmissingval` shows a `timestamptz` in UTC.

## What the suites cover

The regression suites run keys, `serial`, partitions, sequences, indexes, materialized views and functions in SQL and PL/pgSQL. Storage options are taken out.
PostgreSQL is not shown a DISTRIBUTED BY, but checks its list of columns apart, and it gets a plain table for Greenplum's spelling of partitions.
What is Greenplum's own is judged by Cloudberry's expected files.
`rowsecurity.sql` and `privileges.sql` are run with their roles, grants and policies, by a superuser on both sides.

Of the statements that agree, about 68,850 give PostgreSQL's answer, 25,200 its SQLSTATE, and 2,200 what Cloudberry's expected files have.
The command prints the rules by which others are not comparable, and fails for any difference that is not listed.
A dozen slow statements are listed too, for a timeout and nothing else.
It takes some minutes on eight clusters of 3 x 1.

In sqllogictest, keys and indexes are stripped, and records that the corpus marks as not for PostgreSQL are left out.
Its two refused queries have errors in parts that PostgreSQL proves it does not need.
The tests run a sample of some 19,000 queries, and 3,000 of sqlsmith's statements.

The JDBC program uses batches, prepared statements, arrays, a fetch size, savepoints, COPY, a timeout and `DatabaseMetaData`.
The ADBC one ingests and reads Arrow by binary COPY, and lists objects.
