# The forms of a column, and a test mode that tries them all

## The problem

An independent review found a query that turned the empty string into NULL, and stored it so, after five million test
queries had passed. It is the start of `crates/cli/tests/sql/scripts/vector_forms.sql`.

Text is held flat or as a dictionary. The dictionary was an alias of Arrow's type, with a comment: "NULLs are in the keys,
never only in the values." That allowed a NULL among the values as long as the keys agreed, and a function such as
`nullif(s, 'x')` made just that. `Vocabulary`, which merges dictionaries, read the slot beneath that NULL as `''`, and then
sent the real empty strings to it. The tests missed it because it takes three things at once: such a function, an empty
string, and two dictionaries meeting. An operator saw only the forms that its usual inputs happened to make.

The key beneath a NULL had no rule at all. Some readers clamped it, and others used it as an index.

## The types

| Form | Type | Invariant, and how it is kept |
| --- | --- | --- |
| A dictionary's values | `DictionaryValues` | One or more strings and no NULL. The constructor drops the null buffer, in constant time. |
| A dictionary | `TextDictionary` | Every key is in range, even beneath a NULL. `new` checks by a vectorised maximum. Five places whose keys are right by construction use an `unsafe` constructor, which debug builds check. |
| A constant operand | `Datum` | Exactly one flat value. Its fields are now private, and the constructor asserts it. |
| Flat text and bytes | Arrow's arrays | Those from a disk or a socket are made by `model::strings`, which checks lengths and UTF-8. |
| Numbers | Arrow's arrays | The type decides the layout, so a column never changes width. That decimals are within their precision is checked only in the test mode. |

A batch still holds Arrow's `ArrayRef`s. An enum of forms would let the compiler find a reader that forgets one, but it would
change every operator and kernel, and it was not built. Instead `clippy.toml` forbids Arrow's dictionary type, its downcasts and
its `take` outside the modules that wrap them. So code that reads text as flat without asking can still be written. It
panics rather than giving a wrong answer, and the test mode finds it: that happened once, in COPY.

## The test mode

`SET ledgerline.reencode = 7` checks every batch that leaves an operator, cuts it at random, and rebuilds each column in a random
form (`executor/src/runtime/reencode.rs`). DuckDB's vector verification gave the idea. The SQL scripts run once more under it
(`REENCODE_SEED` picks the seed), and so do 60% of the fuzzer's statements and half of its loads.

It does not join batches. It does not reach a filter that runs inside a scan, which sees only the file's forms, or the steps
within one operator or expression. Spills get whatever the operator kept of its re-encoded input.

| What it found | By | Fix |
| --- | --- | --- |
| Making a numeric comparable, adding and subtracting all panicked on the bits beneath a NULL | Scripts; the fuzzer | Each accepts any bits. |
| Arrow's `take` of no rows gave a dictionary without values, in `generate_series` | The fuzzer | Dictionaries go through our own `take`. |
| COPY assumed that a piece's file name was flat | A load by hand | It reads both forms, and a test loads under the mode. |

None of these was a wrong answer, and we know of no query that met them without the mode and the new checks. The longest clean
run, `FUZZ_SEED=150000 FUZZ_ROUNDS=60` at `4ce3221`, compared 29,388 statements with no difference.

A later run (seed 160007) did find a wrong answer, which had nothing to do with forms and was there at `2ae11d2`. A run-time filter
from a replicated build side is not exchanged between segments, but a higher join's filter had thinned that side differently on
each. Such a higher filter is now exchanged (`planner/src/runtime_filter.rs`, `stacked_runtime_filters.sql`). The first guess, junk
beneath a NULL key, was wrong: cutting batches had only changed which segment was sent which rows.

An independent review then looked for other ways in which the copies of replicated rows can differ, and found one:
`DELETE FROM t WHERE gp_segment_id = 0` emptied one copy of a replicated table and left the others. It is now refused
(`replicated_copies.sql`).

### Does it find the bug?

To put the bug back, `DictionaryValues::new` kept its NULLs and `verify` allowed them, so that only a wrong answer could show it.

| | Fuzzer, seeds 140000 to 140011, about 5,900 statements | Scripts written before the bug was known |
| --- | --- | --- |
| The bug, mode off | no difference | no difference |
| The bug, mode on | **3 wrong answers** | **wrong answers** in `running_totals.sql` with 2 of 5 seeds |
| The fix, mode on | no difference | no difference |

With the mode off, the fuzzer missed the bug even on its new tables, which have more files and more empty strings. With the mode
on, that many statements found it only three times, so a short run in CI is a weak net and long runs still matter.

## What checking costs

Files had been trusted once their checksums matched. But a faulty writer or a crafted backup has right checksums, and Arrow hands
out `&str` unchecked. These are nanoseconds a row for scanning one column of short text and doing nothing with it: the best of four
runs of `cargo run --release -p ledgerline-columnar --example file_format 1000000 [accented | coded]` on a busy machine.

| | ASCII | Accented | Codes |
| --- | ---: | ---: | ---: |
| Unchecked (`2ae11d2`) | 2.53 | 2.79 | 0.36 |
| A test for ASCII, and then Arrow's check (`4ce3221`) | 2.78 | 16.1 | 0.40 |
| A test for ASCII, and then `simdutf8` | 2.83 | 4.67 | 0.39 |

The last was chosen. It is not free: a tenth of a bare scan for ASCII and codes, and two thirds when every string has an accent.
A moved row costs 80 ns, and the alternative is undefined behaviour from a file. Checking only on restore and import would be free for
queries, but would not catch our own writer's faults. No whole workload was timed.

The first two fixes for numerics were too slow. In nanoseconds a row for the `kernels` example's "with a scale for each value":

| | |
| --- | ---: |
| Before | 11.8 |
| `unpack` clamps the scale, so that no kernel need care (`6761785`) | 14.7 |
| Addition skips NULL rows (`e279efc`) | 24.7 |
| Addition tests the scale | 12.1 |
