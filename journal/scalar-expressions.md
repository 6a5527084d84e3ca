# Scalar expressions: no allocation for a row, and no work twice

## The problem

An independent review found regular expressions with groups 14 to 35 times slower than DuckDB's, `unnest(string_to_array())` 6 to 11 times,
a cast from float to numeric 8 and `to_char` 4. To find the rest of the class, a benchmark times 164 expressions and small queries over a
million rows of the `wide` workload, and compares the answers:

    bench/benchmarks/expressions.py --dir DIR

The figures are processor milliseconds for the whole query, reading its columns included, on 8 segments on a VM of 8 cores. Each is the better
of two runs. The VM drifts by up to 30% between runs, and a query that does nothing costs us about 7 ms, so a ratio between small figures means little.

| Case | Before | After | DuckDB |
| --- | ---: | ---: | ---: |
| `regex_host`, `regex_domain`, `regex_json` | 2,723, 8,119, 2,312 | 471, 889, 899 | 248, 1,616, 892 |
| `unnest_tags`, `unnest_words` | 1,054, 7,420 | 306, 1,890 | 154, 1,132 |
| `lower_equals`, `like_wild`, `replace` | 74, 1,031, 979 | 23, 261, 290 | 18, 481, 298 |
| `to_char_second`, `to_char_month`, `to_char_number` | 303, 134, 391 | 134, 12, 228 | 86, 51, 187 |
| `float_to_numeric`, `float_to_text` | 371, 477 | 62, 84 | 12, 123 |
| `repeated_sums` | 495 | 112 | 272 |
| `growth`, a fractional power of a numeric | 25,909 | 556 | 45 |
| Geometric mean of the ratio to DuckDB | 2.19 | 1.25 | |
| Cases over twice DuckDB's time | 77 | 36 | |

All answers agreed. Both builds were incremental, which inlines less across crates, so what `#[inline]` gained here may overstate its gain in a release.
`to_date` was not changed, and yet measured 150 before and 199 after; other runs of either build gave 148 to 260.

The close, at 10 million rows and 40 clients, gave 939, 895, 792, 832, 845 and 687 thousand correct queries an hour before, and 909, 830, 781, 878, 796 and 821
after, in interleaved runs. The means are 832 and 836. A change of a few percent would not show through that noise.

## Groups in regular expressions

The engine finds a match, and `submatch.rs` [takes it apart](right-answers.md#regular-expressions-choose-by-length) by asking where each part could end.
It kept those positions in vectors and trees, took one step for each character, and started again for each group.

- **Use the engine's own groups where Perl's rules provably agree with PostgreSQL's.** That was the first plan, and was dropped before it was built.
  The proof is short for a chain of greedy classes, but does not cover `(\d+(?:\.\d+)?)` or `(,|$)`, so everyday patterns would have stayed 30 times slower.
- **Keep the algorithm, and hold positions as runs.** A repeated class advances a whole run in one scan, neighbouring literals are merged, preferences are
  worked out at compile time, and all groups are assigned in one descent. This was chosen, because it serves every pattern and needs no second set of rules.
  `regex_swap` went from 3,445 to 677, and to 450 with a short way for a single position.

The first plan was [built later](working-on-stored-data.md) for the patterns that its proof covers, and is six times as fast for them. That is `regex_shortcuts`, under which
a greedy chain also needs no second automaton in a long text. The same rule finds runs of one class, such as
`[^0-9]` or `\s+`, without an automaton, which took `regex_strip` from 1,066 to 343. 24,000 drawn patterns on six texts agreed with PostgreSQL; 150 of them stay in
`submatches.sql`. The first version read `\m` and `\y` by Unicode's rules, which that script caught.

The memory test that used `^a*(a*)$` to allocate without reserving no longer does so. It has gained a pattern that does.

## Text is written in place

A function that made text returned a `String` for each row, which was then copied. A `writer` appends to the batch's bytes instead, and the batch is checked for
UTF-8 once. Substrings as views were not tried: every operator would have to learn a third form of text, and `substring` was already quicker than DuckDB's.
Searching a whole batch at once was already done for LIKE, and now also serves patterns with `_`. A delimiter is prepared once, and one byte is sought without a call.
Calling `memchr` for each blank had made `replace(x, ' ', '_')` slower than before, 209 against 112, so one byte is now replaced by another in place.

`to_char` of a timestamp by a template without a time is a function of its day, and joins the functions that are looked up by day.

## Common subexpressions

BI tools repeat an expression in each arm of a CASE and in each aggregate, and `unnest` computed its array once for its length and again for its elements.
A planner could hoist these into a projection, but only those that cannot fail or that every row reaches. The evaluator instead remembers a value where it was first
computed, and a branch picks its rows out of that. Nothing is evaluated that would not have been, and plans do not change. Up to 1 MiB is kept for a batch.
The conjuncts of a scan's filter, and a filter and the projection above it, still share nothing.

## Numbers

- A float became a numeric by being printed to 15 digits and parsed. An everyday float is now scaled and rounded exactly, in 128 bits.
- Floats are printed by the `ryu` crate where its digits must be PostgreSQL's.
- `exp` and a fractional or large `power` of a numeric, as in compound interest, took 20 to 30 µs in big integers. Nobody had reported it. They now work in 110 bits
  with a bound on the error, as logarithms did, and fall back if the bound could change a digit.

Each has a test that compares it with the long way.

## What is still over twice DuckDB's time

- **Exact numerics against DuckDB's floats**: division (2.6 to 4.7 times), `sqrt`, `ln`, `exp` and `power` (3 to 12). PostgreSQL's digits need 128-bit arithmetic.
  `coalesce(decimal, 0)` outside a sum has mixed scales, and so takes the 32-byte form (3.6).
- **Float to numeric** (3.6 to 5.4), which rounds to 15 digits first, as PostgreSQL does, and passes through that form too.
- **Arrays built from columns**, then subscripted or unnested (10 to 12). Each element is still encoded and decoded by itself.
- **Functions of `contact_email`** (3 to 4), which costs 3.4 times as much just to read. DuckDB seems to evaluate them once for each entry of a dictionary;
  `md5` of unique values is at 1.1.
- **Cheap functions**: `boolean_to_text` (8), and `uuid_to_text`, `make_date`, `width_bucket`, `to_date` and LIKE with a pattern from a column (about 3).
  In several more the whole query takes under 15 ms.

A kernel also marks its function as cheap, so a rare branch of a CASE that calls `sin` or `power` may now be evaluated for all rows. That cost was not measured.
