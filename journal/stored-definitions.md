# Stored definitions

## The problem

A view, a default and a check were kept as the text that was written, and bound again by each session. A view also kept what
its table names had meant. An independent review showed what that misses:

- `at < '2025-02-01'` was read in each reader's time zone, so January's total was 100 in UTC and 110 in New York.
  The same went for defaults and checks, for `'now'` and `'today'`, and for a `regclass`.
- `pg_get_viewdef` showed a renamed column's old name, so a view remade from it read another column.

## The options

| Stored form | For | Against |
| --- | --- | --- |
| The text, with the settings of its session | The smallest change | It cannot be printed so that it means the same elsewhere, and renames still need respelling. |
| The logical plan | Nothing to bind again | It makes the binder's and planner's types a disk format, and cannot be printed as SQL. |
| A resolved tree, as PostgreSQL's `Query` | The textbook answer | It needs about as many stored types as the syntax tree has (25), a second binder, and a limit on depth in decoding. Each new piece of syntax changes the format. |
| **A flat list of SQL and resolved references** | Four stored types. Decoding does not recurse. New syntax changes nothing stored. | It is parsed at each use, as before. Functions and operators are chosen again by name. |

Only the last was built; the others were weighed by reading. `model::catalog::Definition` is a range table of relation ids,
a list of terms, and the ids that it depends on. A term is a piece of SQL, a fixed name, a relation, a column by its number,
or a typed constant.

To use a definition is to print it, with every relation qualified, and bind that. So there is one printer, and a bug in it
cannot hide in `pg_get_viewdef` alone. A view is bound from its stored form once before it is created.

Choosing functions again is safe while all functions are built in. When users can define them, a call will need a term with an id.
A release that changes what some SQL means changes the views that use it, which a stored tree would partly prevent.

## How names and literals are resolved

The defining statement is bound as usual, and the binder notes what each node of the syntax tree meant. There is no second
implementation of scoping to disagree with the first. The writer gives every FROM item an alias that no other has, qualifies every
column, expands `*`, USING and NATURAL, and writes an ORDER BY or GROUP BY item that names an output as its number. After that a
rename can cause only two clashes, and the printer mends both: two tables with one name, and a table named like a WITH query.

Literals were the hard part. A quoted literal gets its type inside `expr`, which knows nothing of syntax trees. Binding each as a
parameter would have told its type, but two equal literals would then differ, and GROUP BY would not match them. Instead, when a
construct has been bound, the casts of untyped text in it are matched with its literals by their text. If one construct reads the same
text as a moment and as something else, as in `CASE at WHEN 'today' THEN 'today' END`, the match is ambiguous. That is refused
with 0A000 and a hint to add casts. This is the weakest part of the design: an identity on literals in `expr` would remove it.

Only literals that need the session are stored as values: `timestamptz`, moments that mention the present, arrays of those,
`regclass`, `regtype` and `regnamespace`. A `regrole` is refused, as in PostgreSQL. A `regproc` stays as text, and
always names a built-in function. Release 0.1 kept a `regnamespace` as text too, which overlooked DROP SCHEMA. The binder now finds such a dependency among the
terms. It is not in the list of dependencies, where 0.1 expects only relations, and not checked by the catalog, whose copies must all decide alike. A literal that DateStyle or IntervalStyle could change is stored as its value, and
[an older interval](bugs/a-stored-interval-is-read-again-under-each-sessions-style.md) is read in the default style.

## What went wrong

- The first version bound the form with every parenthesis, and a sum of 950 terms became too deep for the grammar. It now binds the pretty form.
- It printed moments in UTC, and made a view temporary if it named a temporary table as a `regclass`. The round trip showed that PostgreSQL does neither.
- It kept a `regtype` as text. The round trip caught that once tables had row types, whose names depend on the search path.
- It matched the literals of window functions across the whole query. That would have refused the same `lead(at, 1, '2099-12-31')` written twice.
- It guessed from the syntax how often a comparison uses an operand, and guessed too low for rows and for IN lists. So in
  `'2025-02-01' IN (at, date '2025-02-01')` both uses became a `timestamptz`, and the answer depended on the reader's time zone.
  An independent review found that. Now the binder notes each copy as it makes it, and a count that is too high can only refuse.
- It matched the literals of all the columns of a UNION or VALUES together, and so refused a row that gives `'1900-01-01'` to both a
  `date` and a `timestamptz`. Each column is now matched by itself.

## How it is checked

`testbed::view_round_trip` makes a view of a query on both systems, swaps the names of its tables and of two columns in each, and changes
the time zone and the search path. The view must answer as PostgreSQL's does. So must views remade from both printed forms in a third
time zone, and a view remade on PostgreSQL from Ledgerline's text. Each query of the SQL scripts that can be a view goes through it
(over 650), and one in 25 of the fuzzer's. With every query, the fuzzer's first four seeds gave 1,538 round trips and no difference.

```
cargo test --workspace --test sql each_query_does_as_a_view
FUZZ_VIEWS_ONE_IN=1 cargo test --workspace --test fuzz random_statements
```
