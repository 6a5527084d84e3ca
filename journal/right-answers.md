# Right answers: the differential fuzzer

## The problem

The planner has many ways to run a query, and which it takes depends on sizes, distributions and skew. Hand-written
tests reach few of them, and mostly on tables too small for batches, zone maps or workers to matter.

## What was built

`crates/cli/tests/fuzz` sends random statements to Ledgerline and to PostgreSQL 15. A seed makes a *round*: a cluster of 2,
3, 5 or 8 segments, nine or ten tables of 0 to 200,000 rows, and 500 statements. Every ten statements it redraws the time zone
and the `ledgerline.*` switches. Names, types, command tags and the text of values are compared; after a write, so is a digest of the table.

Three choices shaped it.

- **One right answer, by construction**, rather than a lenient comparison. Whatever keeps rows by their order is ordered by all
  columns, floats are multiples of a power of two, and a `numeric` that may be any of several equal ones has its scale trimmed.
- **Shrinking by pruning seeds.** Each part of a statement has its own generator, so one part can be made trivial without changing the
  rest. It takes some 30 lines, and knows nothing of SQL.
- **Lying to the planner.** Large tables are slow, above all in PostgreSQL, so only a fifth of the statements may read them.
  `ledgerline.exaggeration` multiplies each table's estimated size by up to 27,000, so the rest can get the plans of large tables too.

Any error where PostgreSQL answers is a finding, with two exceptions that are counted: an overflow (22003) and a subquery's second
row (21000), which depend on the rows that an expression is evaluated for. The four such cases that I shrank were all of that kind.
Statements are at most 5,000 characters long, and a FULL JOIN's condition never has a subquery about both sides, which was refused then.

## Can it fail?

Four bugs were planted, one at a time, and the fuzzer run from seed 0.

| Planted bug | An earlier generator | The final one |
| --- | --- | --- |
| A hot key's matches are not broadcast | 11 findings in about 1,750 statements | not run again |
| A subquery's domain ignores NULL | 20 findings in about 1,250 | not run again |
| A text's first eight bytes are taken for the whole in zone maps | none in 3,900 | 1 in 5,900 |
| A run-time filter passes beneath a window | none in 5,900 | 2 in 5,900 |

The two misses were the useful part. Zone maps went untested because nearly every block held both `''` and a late letter, so now some
columns share one long prefix. Windows inside a join went untested because the outer query seldom used their result and the planner
dropped them, so now a third of the queries show every column of a joined query. Even so, CI's 2,000 statements would miss either
bug more often than not. It takes the long run.

## What it found

Each is in `crates/cli/tests/sql/scripts/found_by_fuzzing.sql`.

| Symptom | Cause |
| --- | --- |
| XX000 from GROUP BY, in two runs out of three | The hash table marked "no key sought yet" with the complement of a batch's first key, which can be a key too. |
| 54001 for a few subqueries inside a lateral query | Each stored the result of those before it, and a correlated store is inlined, so the plan doubled each time. |
| 42803 for a valid query | The guard that a CASE puts on a subquery's divisor was taken for a use of an ungrouped column. |
| 0A000 for a DELETE from a replicated table | An input that could have no rows was not recognised as empty: once beneath an EXISTS, once in a stored WITH query. |
| 0A000 for `mode` | A CASE of nothing but NULLs lost its `char(n)` length. |

None was a wrong row. Twice the rows differed and PostgreSQL 15 was wrong; [compatibility.md](../docs/compatibility.md) has both, and the
generator avoids them. I expected dozens of wrong answers from the planner. The wrong answers that there were came from reading the code and from
`bench/compatibility/probe_expressions.py`: [rounded sums and products](numerics.md), lost padding, and a few casts, pictures and regular expressions.

## Padding

A `char(n)` is held without its blanks, so that it hashes and compares as text does. But `coalesce(code, 'none')` has no one length
from which to restore them. Refusing such expressions was not an option, since they are everywhere in reports. Teaching every operator
to ignore blanks would have put a type into code that knows only layouts. So a `char` *without* a length holds its blanks, and the binder
never lets an operator compare one: it groups by the trimmed text and shows any member of the group. `scripts/padding.sql` has the cases.

## Disk

On three segments, by `du` and `find`, in a development build on a busy machine:

| After | Files | MB | Scan, best of 30 |
| --- | --- | --- | --- |
| nothing | 43 | 0.5 | |
| 10,000 single-row commits | 43 | 6 | 1.5 ms, against 1.2 for the same rows in one commit |
| loading 1,500,000 rows | 49 | 59 | |
| deleting nine in ten, and 6 s | 49 | 12 | |
| loading as many again, and updating all under an old snapshot | 61 | 124 | |
| ending that snapshot, and 6 s | 49 | 66 | |
| dropping the table, and 6 s | 43 | 7 | |

A dropped *column* gave nothing back, because segments do not know the catalog. The coordinator now has them rewrite such files;
`crates/cli/tests/sql/reclamation.rs` checks it. A file with less than a quarter of its rows deleted still keeps them until VACUUM.

## The long run

At commit `2a0d78a`, in a development build, with seeds that had not been used before:

```
FUZZ_SEED=20000 FUZZ_ROUNDS=226 FUZZ_CLIENTS=10 cargo test --workspace --test fuzz -- --nocapture
```

| Of 113,000 statements | |
| --- | --- |
| Queries that both answered, alike | 101,647 |
| of which had at least one row | 50,530 |
| Writes that both made, alike | 9,033 |
| Mismatches, crashes, hangs, processes over their cap | 0 |
| Tolerated: 21000 from Ledgerline alone | 27 |
| Not sent to Ledgerline, since PostgreSQL refused them (mostly 42803) or took over 3 s | 2,293 |

It took 8 minutes. Of 11,053 sampled plans, 6,036 redistributed rows, 5,853 broadcast some, 5,730 had a run-time filter and 1,500 treated hot keys.
The run before it, from seed 10000, had one finding in 112,728: the second refused DELETE above.

The fuzzer does not check that Ledgerline fails where PostgreSQL does, nor the scale of a `numeric` of mixed scales. The scripts do both, for far fewer statements.

## Regular expressions choose by length

The engine picks among possible matches as Perl does, and PostgreSQL by the lengths that each part prefers. That had been listed
as a known difference, and taken for rare. On 6,000 random small patterns with groups, alternatives and mixed quantifiers,
**965** gave another answer than PostgreSQL's. Refusing such patterns would have refused `(.*?)-(\d+)`. So the engine now only
finds where a match starts, and `expr/src/functions/submatch.rs` takes it apart by PostgreSQL's documented rules. The same 6,000
now all agree. The cost is that groups are slower, as was [measured and cured later](scalar-expressions.md), and quadratic at worst, which is limited by a count of steps.

## Repeated on `84e97bf`

`FUZZ_SEED=20000 FUZZ_ROUNDS=226 FUZZ_CLIENTS=8 cargo test --workspace --test fuzz -- --nocapture`, the same seeds after the last changes
to the planner and executor: 101,645 queries and 9,032 writes agreed and none differed. The same 27 errors 21000 were tolerated.

## The list of known differences, read again

Each entry under "Answered differently" was asked one question: can it give other rows, rather than an error? Two could, and looking at them found two more.

| Gave other rows | Cause |
| --- | --- |
| `chr(8490) ~* 'k'` | The engine ignores case by Unicode's rules. Both cases of each ASCII letter are now written out, and it is never asked to. |
| `'Ab' ~ '\x41b'` | The engine reads two hexadecimal digits, and PostgreSQL all of them. |
| A query of WITH RECURSIVE that names a later one | If a table had that name, it was read instead. Now 0A000. |
| `RANGE BETWEEN 'infinity' PRECEDING` over an infinite key | The two cancelled to NaN, which sorts last. |

A `bigint` key under a RANGE offset is now compared as a decimal, so that no edge overflows. That is slower, and was not measured.

## The long run, after that work on speed

`FUZZ_SEED=70000 FUZZ_ROUNDS=230 FUZZ_CLIENTS=8` at e5a0e20: 103,614 queries and 9,045 writes agreed, and none gave other rows or crashed. **The run
still counts as failed**, for three statements that PostgreSQL answers and Ledgerline did not:

- Seed 70052 was refused with 54001, for the depth of its subqueries.
- Seeds 70017 and 70075 passed the 120 s that count as a hang, in a development build on a busy machine. They were not stuck. Each makes some 100 million
  rows on one side of a join whose result is empty, and PostgreSQL ends within 3 s. A release build gave its answers in 91 and 69 s.

All three have since been fixed, and with every rule enabled no error of Ledgerline alone is tolerated any more: see [subqueries](subqueries.md).

## A million at a time

Five runs on 30 VMs of 8 cores, each on fresh seeds. VM *i* ran `FUZZ_SEED=`*first* + 1000 *i* with `FUZZ_CLIENTS=10`, as the fuzzer's header describes.
Together they did about 270,000 statements a minute. A release build was only some 6% quicker, so the first four kept their assertions, but for 9 VMs of the first.
**All five failed.** The first four were stopped before every shard had ended, once their findings were mended.

| First seed | Code | Statements that agreed | Findings |
| --- | --- | ---: | --- |
| 1100000 | `db7df26` | 1,569,598 | 28 lost guards, 6 timeouts, 5 other SQLSTATEs, 6 with no single answer |
| 1200000 | `fa480ab` | 1,037,279 | 3 lost guards, 3 timeouts, 1 other SQLSTATE, 2 mistakes of PostgreSQL's |
| 1300000 | `5a664ce` | 990,436 | 1 lost guard, 1 invalid plan, 3 timeouts, 2 with no single answer, 1 mistake of PostgreSQL's |
| 1400000 | `4b24478` | 589,814 | 1 timeout, 1 number of over 38 digits, 1 mistake of PostgreSQL's |
| 1500000, 84 rounds each | `bdf1453`, release | 1,257,394, of which 1,038,055 queries | 6 timeouts, 1 number of over 38 digits, 1 with no single answer |

No finding was a wrong row of Ledgerline's. Six shards of the first run did not start, because their VMs give outgoing connections the ports that test clusters use; five were started again.

**Mended**

- A subquery lost its guard, and failed for rows that never reach it: when a later subquery or LATERAL item read it, when the guard tested a column
  computed from another subquery, when many later subqueries made the guard too large, and when its outer join became an anti join. See `guards_across_subqueries.sql`.
- A name or call that is wrong in two ways got the other way's SQLSTATE. See `two_mistakes_at_once.sql`.
- An exact plan formed all pairs of an outer join whose only key was a subquery. My first fix for that made the invalid plan, which validation refused.
- Three timeouts had `subquery_after_limit` disabled, and so compared 200,000 rows with up to as many. That order is PostgreSQL's and decides which errors are raised,
  so it is no longer a rule and has no switch. That removes the slow plan; it does not make it quicker.

**Changed in the fuzzer**, because it had broken its own rule of one right answer

- A sum of floats passed 2^52, where the order of its terms shows. Floats are now made from numbers below 2^34.
- A lookup that fails on a repeated id was put inside queries that PostgreSQL's plan cut short. It is still generated. Ledgerline's 21000 is now counted as
  dependent on order, but only if PostgreSQL fails with 21000 on that very lookup. The last run had 3.
- PostgreSQL 15 gave wrong rows four times, each shown by its own answer under another plan. Three came from a window's run condition on an outer column,
  so it now gets windowed queries behind `OFFSET 0`. One came from Memoize, which is now off. Ledgerline gets the same statements as before.

**Still failing**

- **Timeouts, about 3 in a million.** Those that I looked into were at work on a join of many millions of rows, which PostgreSQL's plan never makes because some input is empty.
  Of the 19, 14 end within 8 s under default settings, so it is the fuzzer's switches that slow them. Seeds 1110074, 1308015, 1324010, 1402004 and 1506000 do not.
  The first of those computes a CTE that nothing turns out to read, and the fourth estimates a skewed join at 3 rows. CTEs that are computed on demand would help; they were not built.
- **An overflow in rows that the result does not need** (seeds 1126084, 1303053, 1304027 and 1505077). SQL leaves open whether they are computed, so these have no single answer.
- **A product of over 38 digits** (seeds 1413012 and 1521051), which is Ledgerline's documented limit.

### A sixth run, on nearly the last code

A release build of `e886dbc` ran 110 rounds on each of 6 VMs of 8 cores, from seed 5000000. No more machines could be had, so **this is a third of a million, and it failed too**.
329,320 statements agreed, of which 271,979 were queries, and none gave other rows. The one finding was a timeout, in seed 5005031, which has not been looked into.
One error of Ledgerline's alone was tolerated, and 137 statements depended on the order of evaluation or analysis. A second batch, from seed 5100000, was stopped
within about a minute to free the machines, with no finding, and is not counted. The cap on a link's back-off (`eaae187`) came later and was not fuzzed.

## Overflows that only Ledgerline raises

Six findings of the long runs were overflows. Four were in a subquery in FROM whose rows a join did not need, and two were products of over 38 digits.

1. **Run the statement again, exactly**, as is done for [subqueries](subqueries.md) in expressions. Not built. In three of the four, both sides of a join
   can be computed first, and PostgreSQL happened to start with the empty one. Either side may be the one that overflows, so no one plan is the exact one.
   The fourth (seed 1505077) could be avoided by computing a select list above the joins, which PostgreSQL does and SQL does not ask for.
2. **Accept 22003 and 22008.** That would hide any spurious overflow.
3. **Have PostgreSQL show the overflow in that statement.** This stayed, in `fuzz/overflow.rs`. PostgreSQL computes each subquery in FROM by itself,
   and runs the statement with `+`, `-` and `*` that fail beyond 38 digits. It must raise the same SQLSTATE with the same message.

This makes the fuzzer accept statements that it used to report. Each is printed, and counted in the summary line.
A subquery in an expression is never excused, nor is a division by zero or an overflow in a column that the statement does not name.
The digits are counted as PostgreSQL prints them, with trailing zeros: the product of seed 1521051 has 35 before its point and four zeros after.
That product's places are fixed by its factors' types, so it cannot drop them. The document promised too much, and was corrected: letting the places vary
would take every wide product from 128-bit loops to 256-bit ones (not measured). A result that must drop zeros fails with another message, which is never excused.

Replayed from their scripts, five of the six are proved. **Seed 1304027 is not**, and stays a finding: PostgreSQL does not finish its subquery in the 60 s that a proof may take.
With a planted bug, by which any function of two arguments that gave a numeric raised 22003 on a batch of over 50 rows, two rounds had three findings and excused nothing.

A shard with a finding used to stop before it looked for panics and passed memory caps, and now always looks. A timeout is still a finding.
It now says whether the plan's operators were making rows, and how long the statement takes under default settings.

## The rewrites that had no switch

Five methods of decorrelation and four fast paths of sorting and grouping became rules, and `subquery_after_limit` is one again.
[rules.md](../docs/rules.md#what-is-not-a-rule) says why the rest are not. Without `subquery_after_limit`, the fuzzer's pattern for it tries every pair of rows,
which is what timed out before. So while that rule is disabled, the pattern takes a small table, as the fuzzer's other joins without an equality do.
My first fallback for `two_valued_in` read NULL as true. The fuzzer found that in its first round, and so did the rule's own case.

The new switches also showed an old **wrong answer**. A domain held one of several equal values, so a subquery that printed an outer `0.00` could give `0`,
and one that added `1 day` could add `24 hours`. The text of such a column is now part of the domain; see `equal_outer_values.sql`.

## The timeouts, looked into

All 21 saved timeouts were classified and mended afterwards: see [probing for empty inputs](emptiness-probes.md).

## A million again, with probes

These runs used development builds, with their assertions, on 20 VMs of 8 cores. VM *i*, from 14 to 33, ran from the seed *first* + 1000 *i* with `FUZZ_CLIENTS=10`.

### The seventh run failed

`2937392` ran 128 rounds on each VM, with 8000000 as the first seed. 1,277,299 statements agreed, of which 1,054,561 were answered queries, and none gave other rows.
Six errors of Ledgerline's alone were tolerated, 521 statements depended on the order of evaluation or analysis, and PostgreSQL gave up on 2,171. There were three findings.

- **Seed 8024022: an overflow that PostgreSQL does not raise.** In a subquery's `inner.f = outer.a + outer.a`, the sum is a join's key, so it was computed for every outer value
  although the inner table was empty. An exact subquery's domain now passes a gate that opens only if there is an inner row. See `outer_values_of_empty_subqueries.sql`.
  My first version also spared a condition on outer values alone, which PostgreSQL tests before it reads a row. There is no gate if reading the inner rows again could
  fail or give other rows, so the error remains possible there. And PostgreSQL does raise it where it makes a NOT EXISTS a hash join, while Ledgerline now does not.
- **Seed 8026027: a timeout, with no large join in it.** Under `motion_buffer_bytes = 1` each relayed motion cut its batches into smaller ones. They were never joined again,
  because `reencode` gave each its own dictionary, so 48,000 rows crossed each later motion a few at a time. I first blamed the WITH query that stored them, and had it join
  tiny batches. That alone did not help: on an idle VM the statement took 10.5 s before and 18.9 s after, in one run each. Now a few rows with dictionaries of their own are flattened
  so that they can be joined, and with both changes it takes 1.2 to 2.5 s.
- **Seed 8030123: another SQLSTATE.** A name in a LATERAL item was both ambiguous and a column of the table being updated. PostgreSQL reports the second first.
  See `two_mistakes_at_once.sql`. If both of the name's tables are off limits, Ledgerline always calls it ambiguous, and PostgreSQL does only if one join holds them both.

### The eighth run failed too, by one timeout

`17c3337`, which has those three fixes, ran 70 to 174 rounds on each VM, by its speed, with 9000000 as the first seed. 1,285,196 statements agreed, of which 1,061,176 were answered queries.
None gave other rows, and no process panicked or passed its cap. Five errors of Ledgerline's alone were tolerated, and 524 statements depended on the order of evaluation or analysis.

**Seed 9033087 timed out.** With 29 rules disabled, `predicate_pushdown` among them, it has an outer join in which about 29,000 rows of one side have the same key,
and it seems that about as many of the other do. A condition that uses only the kept side, `r8.c = 'b289' OR r8.f < r8.f`, is tested for each of those pairs and rejects nearly all of them.
So the join is busy but makes no rows, and the fuzzer called it "not progressing". A replay showed one segment computing in that join, and not waiting. Under default settings the statement takes 0.1 s.
The probes cannot help, since no input of that join is empty. The fix would be for a hash join to test such a condition once for each row of its side, before it looks for matches.

It was mended afterwards, in `join/one_sided.rs`. Build rows that fail such a condition leave their groups when the table is made, and probe rows that fail it are never paired.
The whole residual is still tested for the pairs that remain, so if the early test fails for a batch, that batch is just left as it was. That keeps errors from rows without a partner away,
but such a batch is as slow as before. It has no switch: the fuzzer would turn it off, and time out on the same statements. The seed's statement now takes 0.6 s.
See `one_sided_join_conditions.sql`, in which three statements time out on `2ae11d2`.

### The ninth run failed, by two timeouts

`ec4ac81` ran 128 rounds on each VM (80 on the slowest), with 10000000 as the first seed. 1,253,353 statements agreed, of which 1,034,979 were answered queries.
None gave other rows, and no process that was inspected had panicked or passed its cap. Six errors of Ledgerline's alone were tolerated.

**VM 30 was lost with its log**, so what it had found is not known. Either it was taken back or it ran out of memory. Its 128 seeds were run again with the same programs,
16 on each of eight VMs, and the totals count that second run. It had no finding, but one of its statements took 82 s and spilled 2.8 GB.

- **Seed 10016031: a full join in a correlated subquery.** Its value of the domain is a COALESCE of both sides' values. A filter later made it a left join and the joins were reordered,
  but the COALESCE could not be a key, so every outer row met every value. Decorrelation now makes it a left join first, if the filter is directly above it. See `full_joins_in_subqueries.sql`.
  My first version looked only while the domain was pushed down, when the filter had already been lifted away, and did nothing. The fix came after the run, and was checked on that script, not on the seed's own statement. A filter further up, or a disabled `outer_join_simplification`, is not helped by it.
- **Seed 10014033 is not mended.** `predicate_pushdown` and `speculative_subqueries` were disabled, so a condition with subqueries that reads one table was tested above two joins on skewed keys.
  Operators had made about 200 million rows when it was stopped. Under default settings the statement takes under 0.1 s.

Statements that are slow only because rules are disabled turn up about once in a million.

### The tenth run failed, by two timeouts

`eb91e7f8` ran on 16 VMs from seed 12000000. About 1,088,700 statements agreed, and none gave other rows.

- **Seed 12002034.** `FETCH FIRST 0 ROWS WITH TIES` ran its whole input, which PostgreSQL never starts. It is now an empty result.
- **Seed 12003019**, which was not mended. It takes about 2 s with motion buffers of one byte, and forced checkpoints ran it some ten times over on a busy VM.

### The eleventh run failed, by one statement that should have been refused

A release build of `77219dbe` ran on 8 VMs of 8 cores from seed 13000000. 1,015,972 answered queries agreed, and nothing crashed or hung.

In **seed 13005251**, a subquery's column that USING had made was used outside an aggregate, and we answered where PostgreSQL gives 42803. The binder lets such a column stand for its definition when it checks a grouping,
and did so beyond the query that made it. See `ungrouped_columns.sql`. My first fix forgot those columns one step too early, and refused four good statements of the scripts.

### The twelfth run failed, and was not a million

This was the first long run with partitions, keys, MERGE and `jsonb` together. It took three starts.

1. `c70c943a` stalled within a minute, on [a join that never finished its table](cold-caches.md#the-shared-hash-hung-a-join). The generator also asked for partitions and keys of `jsonb`, which are refused, and one SQLSTATE differed.
2. After 160,000 statements, a finding showed **a check that could not fail**. The digest of a table put its separators into the call that tidies a `jsonb`, so both servers refused it alike. No write to a table with such a column had been compared.
3. A release build of `41bfe11d` ran on 10 VMs of 8 cores from seed 16000000. About 602,000 statements agreed, none gave other rows, and no process panicked. We stopped it there, since it had two findings, which are **not mended**:
   - Seed 16005069 raises 21000 in a scalar subquery that stands behind a false condition on one row of VALUES. PostgreSQL seems to fold that condition while planning.
   - Seed 16007050 timed out with 57014 under its switches, while it was making rows. Under default settings it takes 0.3 s.

So twelve long runs have not given one that is clean. The fuzzer makes no functions, procedures, materialized views or external tables, and puts no whole row in a join's condition, where an independent review found wrong rows.

### The thirteenth run failed, and was not a million

This was the first with ordered statements, checks and [a dump after each round](../crates/cli/tests/fuzz/dump.rs). It ran development builds on about 8 busy cores, from seeds between 27000000 and 27070007.
171,285 statements agreed, about 370 for each minute of a core, and 240 dumps were restored. Seven statements did not agree, for four causes:

- Three had [calls that lost their order under a subquery](bugs/calls-lose-their-order-under-a-subquery.md).
- In one, [a late fetch shuffled a set](bugs/a-late-fetch-shuffles-a-set-over-a-sorted-limit.md).
- One [counted a limit's rows](bugs/a-count-of-a-limit-sorts-every-row.md), and timed out.
- In seeds 27000029 and 27030053, a drawn value broke a CHECK. The INSERT was run again with exact subqueries, drew later values, and succeeded.

The last 75,952 statements ran after the first three causes were mended, and had no finding. Six of the seven were ordered statements, so `FUZZ_STATEMENTS=0` is the quickest way to more.

### The fourteenth run failed, by four timeouts, and was not a million

This was the first with exact numerics. It ran on a share of 10 very busy cores, from seeds between 91000000 and 91080012, and about a third of it on a release build.
150,553 statements agreed. None gave other rows or another error, and no process panicked or passed its cap. The servers take over 90% of the processor time, so the harness has little to give.

- Seed 91000000 had [a correlated LIMIT 0](bugs/a-correlated-limit-of-zero-computes-its-input.md), and timed out under default settings too. It is mended.
- Three are **not mended**. Each was making rows when it was stopped, and the code from before these fixes is slow on it too.
  - Seed 91050003 sends 2.8 million rows through several sorts and relayed motions of one byte, with 26 rules disabled. Alone it gave the same answer as under default settings, in 97 s instead of 0.4 s.
  - One statement of seed 91060049 groups a join of 29 million rows, which an uncorrelated NOT EXISTS then rejects whole. Under default settings it takes 10 s or more.
  - Another of that seed, with most rules disabled, takes under a second with them. It was not looked into further.
