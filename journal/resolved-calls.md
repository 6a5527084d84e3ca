# What a call holds

## The problem

`Expr::Call` held a name. Each question about a call, such as whether it can fail, hashed that name and searched its overloads again.
Rules in eight crates compared the name with strings, and that had three costs.

- Synonyms were missed. A rule for `abs` did not know `@`, and one for `%` did not know `mod`.
- The binder's markers were found by spelling, as `"(limit)"` and `"(fail)"` were. Nothing failed to compile if one was misspelled.
- A collated call was a function of another name, and a collation was coded in a mark's arguments: true, false, or `true IS NULL` for none.
  "In doubt" was a COALESCE of two marks that disagreed. There was no room for a locale, or for how a text came by its collation.

## The handle

| Option | Verdict |
| --- | --- |
| An enum with a variant for each function | Adding a function would no longer be one line, and the wire would need a second table of names. |
| A number into the table, also on the wire | Numbers differ between builds, and version 5 sends names. |
| A pointer to the overload, and the name on the wire | Built first. The tree then imported the table, which imports the tree: a ring of eleven modules. |
| A number into the table, and the name on the wire | Chosen. No byte changes, and copying a call no longer copies a string. |

`Function` has `Display`, for EXPLAIN and errors, and no other way to its name. Rules ask for a `Meaning`. An overload has one meaning, and those of
arithmetic were already as narrow as `IntegerSum`, so the operators that many types share have a second, coarser label, `Operator`.

A plan carries only the name, so its reader resolves the call again from the arguments' types. The sender must therefore hold the overload that the
reader will find. A rewrite could break that by changing the arguments in place, and one did: COPY added an argument to `nextval` to number its lines.
Debug builds check the overload whenever they compile a call. An independent review noted that a release would have run the stale overload's kernel on
values of another type, so compiling a call for evaluation resolves it as the reader does. That is one look-up for each call, as it was before.

A name that does not resolve is kept as it is, and fails only when it is evaluated, as before. Refusing it in the decoder was the first idea, but the
golden bytes of every release hold a call of `s1`.

## System functions

`set_config`, `current_setting`, the advisory locks and the functions that use the search path were still found by name. A call of a user's function
is a `SystemFunctionCall` too, and carries its own name, so `mine.pg_advisory_key(id)` was refused as a misplaced lock. Each now declares a
`SystemMeaning`, which is never sent. Code that looks at a call as it was written, before it is resolved, still goes by names.

## Collations

`expr` knows what a collation does to a call (`typing/collation.rs`), and the binder knows which collation applies (`sql/src/collation.rs`). A mark now
holds its collation, and whether it is explicit. So COLLATE on one operand overrides a column's collation, which was refused before and which a column
with a locale will need everywhere.

| Where to assign | Verdict |
| --- | --- |
| One pass over the finished plan, as PostgreSQL has | Too late. The binder inlines functions and computes constants, and a body must be bound under its arguments' collation. |
| A walk over each expression once it is bound | It would visit an inlined body again, with the caller's arguments in it. It would also miss the tests that have moved into a subquery's join. |
| Each node, as it is bound | Chosen. The binder works from the leaves up, so this is one pass in the same order. |

None of these was timed; the first two were dropped on reading the binder. The price is that whatever makes a column must note its collation. A column
that was never noted is indeterminate, so an omission refuses a statement and does not change an answer.

An explicit collation does not survive a column, not even an aggregate's. So `max(a COLLATE "und-x-icu") < b COLLATE "C"` is compared under "C", where
PostgreSQL reports a conflict. The fields of a row and the keys of an aggregate are not operands of one another, so there no collation overrides another.

The first test of precedence found that an inlined function's parameters kept their own arguments' collations. PostgreSQL gives each the call's, so
`f('' COLLATE "C.utf8", name)` must lower `name` by Unicode's letters. They now get the call's, as PL/pgSQL's already did.
At first each kept its own where the call's was indeterminate. PostgreSQL gives them the default there, so that was a wrong answer, and it is now refused.

## Adding locales

[They were added](locales.md) much as planned here, but for one thing: a call's collation now follows its name on the wire.

## Names that only seemed to be shared

Four functions were called `is_repeatable`, and asked four questions. Only the plan's asks whether a second run gives the same rows. The others are now
`may_retry`, `may_be_restarted` and `may_be_probed_exactly`. The two `uncast`s kept different things, a hash and an order. They share one walk, and the
second is `order_source`.
