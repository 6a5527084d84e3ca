# The parser

## The problem

Queries were parsed by sqlparser, which serves many dialects, after a pass that respelled tokens to bring it closer to
PostgreSQL. Every other statement had a parser written by hand. An independent review found that this read ordinary SQL wrongly:
`a>-1` failed, `2 ^ -1 ^ 2` gave 2 for 0.25, `@ 3 - 7` gave -4 for 4, and `12abc` was 12. The respelling itself broke valid SQL, such as
`coalesce((VALUES (1)), 2)`. Our fuzzer had missed all of it, because it puts parentheses round everything.
MERGE, partitions and PL/pgSQL would each have needed more of the same.

## The candidates

Times are for a join of 240 characters with GROUP BY, and for an INSERT of 100,000 rows of four values, in release builds on a busy
machine. They are good to a factor of about 1.5.

| | Short query | 100,000 rows | Reads as PostgreSQL does? |
| --- | ---: | ---: | --- |
| sqlparser 0.64 (Apache-2.0) | 48 µs | 0.7 s | No |
| postgresql-cst-parser 0.2 (MIT; last release April 2025) | 187 µs | 2.9 s, 1.1 GiB | The tables are gram.y's. The lexer is ported by hand, and panics on `U&'\0041'`, `U&"a"` and `E'\xff'`. |
| squawk-parser 2.68 (MIT or Apache-2.0; maintained) | 48 µs | 0.3 s | Written by hand for a linter. It accepts `1 < 2 < 3` and `1 = 2 = 3`. |
| pg_query 18.1 (MIT, with PostgreSQL's licence; maintained) | see below | | It is PostgreSQL's scanner and grammar, with their actions, and has the PL/pgSQL parser. |

pg_parse wraps the same C library and also needs bindgen. pg_query 0.8 has PostgreSQL 15's own grammar, but needs `protoc` too.
pg-parser, a port to Rust, would have suited us on paper, but we could not get it from the registry and did not try it.

We chose pg_query, because it is the only one that is right by construction. Each of its drawbacks needed an answer.

| Drawback | Answer |
| --- | --- |
| Its build runs bindgen, which needs libclang. | `crates/grammar/bindgen` stands in for bindgen, with 60 lines of declarations. The version is pinned, and the stand-in fails the build on any other header. |
| It allocates with `malloc`, which the guard did not see. | jemalloc now replaces `malloc` for the whole process. |
| It cannot be stopped halfway. | Memory is reserved first, from the tokens. A test holds the estimate against jemalloc's peak for 22 shapes; the worst takes 79% of it. Decoding has checkpoints. |
| `SET (a, b) = value` repeats the value for each column, so nested ones grow exponentially. | The estimate counts the repeats. |
| It recurses, and so does the decoder. | It checks its own stack. Ours is sized from the tokens. Lowering stops at 1,000 levels, so our tree is safe to clone and drop anywhere. |
| It is version 18. | `1_000`, `0x10` and `$1a` are refused from the tokens. `system_user` and `\v` are respelled. Newer syntax is refused when it is lowered. |
| It knows nothing of Greenplum. | One table of clauses (`syntax/extensions.rs`). Each is read from the tokens and blanked out. Where the two disagree, as on `OVER (w)` for a window with a frame, we follow PostgreSQL (42P20). |
| Its errors have no SQLSTATE. | A short table of phrases; the rest are 42601. |

## A tree of our own

The binder could have read the library's tree. But that has some 270 kinds of node, every field is optional, and it changes with each
version of PostgreSQL. So one module lowers it to `syntax::ast`, whose enums have room only for what is implemented. The binder's matches
are exhaustive, and its checks for other dialects' clauses are gone. A refusal in lowering waits until its statement is bound, so
that the statements before it in the same string run, as they do in PostgreSQL.

## What went wrong

- **The decoded tree is large.** A node takes 608 bytes and a vector has room for at least four, so a row of five values took 5 kB.
  The memory test that inserts 100,000 such rows failed with 53200, having passed before.
- **A chain of UNIONs stopped between 9,500 and 9,900**, at the library's limit on depth. PostgreSQL 15 stops between 7,000 and 8,000,
  but we had promised 10,000 in a test.

One mechanism answers both: a list of over 500 rows or set operations is parsed in pieces (`syntax/long_lists.rs`). A test checks that the
pieces give the same tree as the whole. A long IN list is still parsed whole; 400,000 items fit and 800,000 do not, as before.

An independent review, which compared each field of the tree with what lowering reads, found more.

- `(SELECT 1 LIMIT 1) OFFSET 1` ended the coordinator of a debug build, at a mistaken assertion in the grammar. A release has no such
  assertions, and `.cargo/config.toml` now turns them off in tests too.
- The same code forgets a WITH TIES inside those parentheses. Lowering now counts that clause in the tokens, and refuses as version 15 does.
- `GROUP BY ROW()` was read as `GROUP BY ()`, and so gave a row for an empty table. ROW as a grouping key is now refused.
- A refused allocation could unwind past the freeing of the library's result. None is refused there now. No test shows this.
- "Unrecognized role option" could quote the middle of a password.

Two habits of the library remain. It takes a `pthread` key for each thread that parses and never gives it back, so a coordinator can
run out of keys. Parsing goes on, but a library that first asked for a key after that would get none. And if `protoc` is on the path, its build script runs that, though it does not need it.

## The price

From text to our tree, the short query takes 49 µs where the old parser took 33 (the best of 30 runs, side by side), and BEGIN takes
1.6 µs for 0.8. We did not profile it, but the text is scanned twice, and the tree is serialised and decoded.
A view or default that an earlier version stored, in syntax that only sqlparser accepted, no longer parses.

## The fuzzer

`crates/cli/tests/fuzz/syntax.rs` builds well-typed expressions and writes them without parentheses, with random gaps and comments, odd
numbers and strings, and every keyword in ten places where a name may stand. Its first runs found that `$0a` was accepted, that COLLATE was
accepted on a number, three wrong SQLSTATEs, and a wrong column name for a subquery under CASE and a cast.

Of two mistakes that are not of syntax, either may be reported, and Ledgerline may refuse with 0A000 or 22003. For a while the fuzzer also tolerated three
differences and left out `||/`. Those exceptions are gone, and Ledgerline was changed instead (see `which_error_comes_first.sql`):

- A LIKE pattern that ends in its escape fails only if matching gets that far.
- A syntax error is reported ahead of a bad escape in a later string. The scanner does not say where it failed, so that place is found by bisection.
- A constant that fails is no longer hidden by a NULL beside it, or by a later operand of AND or OR.

**The long run now fails**, on one statement in 50,000 (seeds 1018852, 1072554, 1113186 and 1186676). Each has a failing constant such as `3 % 0` in a branch that a subquery's
value keeps the row from. PostgreSQL fails while planning, and Ledgerline answers. Failing there too was not built: we fold constants that PostgreSQL does not, such as
the results of stable functions, so it would refuse statements that are properly guarded.

| Run | Same answer | Same syntax error | Another error on both | Tolerated | Different |
| --- | ---: | ---: | ---: | ---: | ---: |
| The old parser, the 3,000 statements that CI runs | 1,977 | 242 | 222 | 1 | 558 |
| This one with the exceptions, 200,000 from seed 1,000,000 | 153,569 | 26,096 | 20,322 | 13 | 0 |
| Without the exceptions, before those changes, 70,000 from that seed | 53,504 | 8,964 | 7,490 | 0 | 42 |
| After them, 210,000 from that seed | 160,405 | 27,287 | 22,304 | 0 | 4 |

The long run first showed 11 differences. Seven were SQLSTATEs for a type's modifiers, which we mended, and four were the LIKE pattern.

```
FUZZ_SEED=1000000 FUZZ_SYNTAX_STATEMENTS=200000 scripts/test --test fuzz syntax -- --nocapture
```
