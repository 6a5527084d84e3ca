# Naming the rewrites and fast paths

## The problem

An independent review found rewrites in the binder, the planner, the evaluator and the executor, many of them made for one query
at a time. Four switches covered a few of them. For the rest, an operator who suspected one could not turn it off, the fuzzer could
not compare a plan with it against a plan without it, and nobody knew whether the fuzzer reached it at all. Some chose functions by
name, and one judged a function's cost by the length of its name. Plans were validated only in debug builds. The fuzzer skipped
every statement on which PostgreSQL failed, so answering where we should fail went unseen.

## What was chosen

One enum, `model::Rule`, lists 75 rules ([docs/rules.md](../docs/rules.md)). The disabled set travels in `expr::Context`, which
already reached the planner, every operator, every scan and every evaluator on every segment. A rule asks `try_fire` as its last
condition, which both checks the switch and sets a bit. Each site's bits come back in its report, and `EXPLAIN (ANALYZE, RULES)`
shows their union.

Only this design was built. The others were set aside by reasoning, and have no numbers:

- **A trait and a list of passes**, as in DataFusion and toydb. It suits rewrites of a logical plan, which are 18 of ours. The others are
  choices within a search, an operator or a kernel, and would have needed a second mechanism.
- **A setting for each**, as PostgreSQL's `enable_*`. Nothing would force a new rule to have one, or tell which fired.
- **Deciding everything in the planner**, so that the plan shows it. But a band join, a key bitmap or a table of days is chosen from the data.

A rule that only offers the search another path would "fire" for nearly every query if it were counted when offered. So it marks
its path, and counts only if that path wins. The four old settings remain as shorthands, because benchmarks and journal entries name them.

Functions now declare a `Meaning` and when they cannot fail, in their table, and the rules ask for that. Estimates of cost and
selectivity still look at names; a mistake there can only make a plan slower.

### Validating every plan

Timers around `validate`, over the 864 plans of `every_statement_has_a_valid_plan_at_any_size_and_with_any_switches`, taking the
least of seven runs for each. This was the tests' build, at optimisation level 1, on a busy machine; a release build was not timed.

| | Median | Most |
| --- | ---: | ---: |
| Planning | 129 µs | |
| Validation | 9 µs | 40 µs |

That is 4% of planning in all, and 17% for the worst plan. It is always on.

### Comparing errors

SQL does not say for which rows an expression is evaluated, so "PostgreSQL failed" does not always mean that we must. The fuzzer
therefore makes errors that no order can avoid, and demands the same SQLSTATE for them:

- 8% of statements get one *mistake* in place of an operand, and are only prepared.
- 6% get a *trap*, such as a division, applied to every row of a query's result. If PostgreSQL fails, it is asked for the query
  without the trap. If it answers that, the error was the trap's.

It counts three cases instead of judging them. PostgreSQL met an overflow or a second row in an ordinary statement. A statement
was wrong in several places, and both systems refused it, for different reasons. Or we alone failed while rules were disabled, and
agreed once they were enabled: without `predicate_pushdown`, say, an expression really is evaluated for more rows.

## What it found

Seeds 100 to 199 are 50,000 statements, with between none and all of the rules disabled. 49,852 agreed, 3,339 of them by failing
alike; 35 depended on order. No rows differed. The 8,145 that were sampled reached every rule, and the rarest,
`parallel_prefix_sum`, 13 times. The SQL scripts also pass with every rule disabled. That run and shorter ones before it found these:

- `WHERE at = 'junk'` on a `timestamptz` was accepted until a row reached it. The literal is now checked when it is bound.
- A subquery could repeat a grouping expression, and `SELECT a ... GROUP BY a::bigint` was accepted. PostgreSQL refuses both, and now so do we.
- NULLIF of a `numeric` and a string gave 42804 instead of 42883. A further 20,000 statements found only that.
- The simplifier turned a one-item IN into an equality, but the binder never makes one. No test could make it fire, and it is gone.
- Casts were unwrapped twice, once in the binder, where no switch reached. Now only the simplifier does it.
- A subquery in a grouping key is not recognised when the select list repeats it, so a valid statement gets 42803. That is still so.

## What went wrong

- The first mistakes were often two. `sum(rank() OVER ())` in WHERE is wrong in two ways, and a mistake of another type made the
  expressions around it wrong too. Each system reported a different one. A mistake is now cast to the type that its place expects.
- The first trap in an UPDATE could both fail and give NULL to a NOT NULL column, and the systems met different rows first.
- The first near miss for `common_conjunct_factoring` was `b = 1 AND a / b > 0 OR b = 2 AND a / b > 0`. PostgreSQL factors it, and divides by zero.
- PostgreSQL refuses a subquery that names a grouping key which USING made by a cast. The statement is valid, so we answer it, and the fuzzer skips it.

## What has no switch

The ways of decorrelating a subquery, the binder's merging of a WITH query that is used once, and the choices inside one data
structure or kernel, such as the grouping table's slots and the shortcuts for roots and logarithms. With `predicate_pushdown`
disabled, the join search still applies a condition on one relation to that relation.

## Making rare rules fire in tests

Some rules act only on a slow query, a large cluster or a failure, which a small test never meets. So each has a setting that forces it.

`emptiness_probes` acts only on a statement that has [proved slow](emptiness-probes.md). For tests, `ledgerline.force_probes = on`
probes every statement before it starts, and begins at once to compute an endless recursion [row by row](recursions-on-demand.md). Likewise `mirror_reads` acts only when [hosts are uneven](either-copy.md), and
`ledgerline.force_mirrors = on` sends a read to every mirror that may answer. It also gives the segments very unequal weights, for `weighted_redistribution`.

`replanning` acts only on a statement whose [estimates prove far off](replanning.md). For tests, `ledgerline.force_replanning = on`
runs every query that has a join twice, the second time with a plan made from all that the first run found.
`capped_broadcast` fires only when a broadcast passes its cap. Under `ledgerline.exaggeration`, every broadcast that can have a cap has one of a few rows.
`table_broadcast` fires only when the rows did suit a packed table. An exaggeration of 5, 13, 21 and so on tries that for every join on integers or strings.
`table_broadcast_fallback` fires only when they did not, and were many; under an exaggeration, more than a few, and under `ledgerline.force_spill` that alone is enough. `observed_hot_keys` fires only when a key proves hot,
which under an exaggeration the first few do, and only in an inner join that is redistributed on all of its keys and looks up no range or alternative. `host_routing` routes motions from 16 segments, or with a `ledgerline.grid_width`.
For tests, `ledgerline.grid_host_size` says how many consecutive segments count as a host.

`ledgerline.resume_results = off` makes a result that loses a segment after its first row fail with 40001, instead of being [resumed](keeping-finished-work.md).
For tests, `ledgerline.force_resumption = on` interrupts every result twice and resumes it. A query whose runs differ then starts over, since its client has seen nothing.

`ledgerline.force_retries = on` throws away the first attempt of every write that may be run again, once as a failover would and once as a [wait for a row](../docs/locks.md) would.
The second is left out for a volatile write, since `nextval` would take new values.

`checkpoints` acts on work that is expected to take each segment a tenth of `ledgerline.round_milliseconds`, which is 2000. For tests,
`ledgerline.force_checkpoints = on` adds every possible checkpoint, makes its first rounds one block long, and interrupts the query after two rounds and after the last.
`partitioned_join_rounds` and `stage_mirroring` need `checkpoints`, and act on a query that is on its way to taking 15 such rounds. `scan_handover` acts between rounds.
The same setting forces all three: it copies every stage that can be copied, interrupts the query after each, and has each later attempt change copies.

`load_assistants` acts once a segment has been given 16,384 rows, or from the first under `ledgerline.force_encodings = on`. Without it a load [took a seventh longer, and a fifth less processor time](equal-runs-of-the-close.md).

`read_ahead` acts only on what is not cached, and `shared_scans` and `scan_eviction` only while a segment's [page cache is too small](../docs/disk.md#when-the-cache-is-too-small). For tests, `ledgerline.force_cold_scans = on`
makes every scan take nothing to be cached, evict all that it reads, and jump about as often as it may.

## Why some steps have no switch

- Steps without which a plan is wrong or cannot run: dropping unused columns, and computing a correlated subquery for a domain,
  which is the method that the rules of decorrelation fall back on. A subquery with a volatile expression is flattened whatever is disabled,
  since a domain would evaluate it once for several rows. Nor is it a rule to give [a volatile call](../docs/volatile-calls.md) its rows, and to fence it.
- Steps that decide which errors a subquery can raise, which are to be PostgreSQL's: guards, gates, waiting for the filters above it,
  dropping the select list of an EXISTS, and inlining a WITH query that can fail.
- Testing the part of a join's condition that reads only one side once for each row of that side. Without it, a join that makes few rows
  can take time in proportion to the product of its inputs, whichever other rules are enabled.
- Parsing a list of over 500 rows or set operations in pieces. That is not for speed: parsed whole, 100,000 rows do not fit in a coordinator,
  and 10,000 UNIONs are too deep for the grammar. A test checks that the pieces give the same tree as the whole.
- Merging a WITH query that is used once and is not MATERIALIZED into its user. The binder does that, as PostgreSQL does.
- Leaving rows where they already lie. `ledgerline.force_motions` moves them anyway.
- How one data structure lays out its values, where it has no other way: a column's encoding, the packing of a group's keys
  into words, or the merging of sorted runs by slices. Each has tests against a plain reference.
