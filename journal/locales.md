# Locales

## The problem

Every database had the C locale. `ILIKE 'münchen'` silently missed MÜNCHEN, and `initcap('Århus')` was `ÅRhus`. An expression could name
`"C.utf8"` or `"und-x-icu"`, but a column could not, and a regular expression was refused under either.

A new database should know every letter, an old one must keep its answers, and ASCII must cost what it did. The floor is thus the old
kernels' time: one pass over the bytes, and for a regular expression one automaton of ASCII classes.

All the collations are deterministic: two texts are equal only if their bytes are. So hashes, keys, joins and files needed no change.

## How a call learns its letters

| Option | Verdict |
| --- | --- |
| A function of another name for each collation, as `(unicode_lower)` was | Twenty regular-expression overloads would each need two twins, and EXPLAIN would show them. ILIKE was `lower(a) LIKE lower(b)`, a row at a time. |
| The database's locale in the query's context | It says nothing of a column's, or of COLLATE. |
| The collation follows the name on the wire, as in `lower C.utf8` | Chosen. No field changes, a C database sends the bytes that it sent before, and a kernel reads `call.collation`. |

Version 5 cannot read such a name, so there COLLATE still gives the old functions. They are now the same kernels under other names.

## Changes of case

A batch is changed as ASCII, in one pass. Under C.utf8 a second pass ORs 64 bytes at a time, and mends the characters beyond ASCII where they lie.
Nearly every letter has the length of its other case. If one has not, as `İ` and `ẞ`, the batch goes row by row.
Falling back for any batch that is not pure ASCII would have been simpler, and would have slowed every batch of a column in which one name in a thousand has an accent.

## Regular expressions

Unicode's `\w` has some 750 ranges, and its automaton is tens of kilobytes for each use. A test for the edge of a word stops the lazy DFA altogether.

| Option | Verdict |
| --- | --- |
| Always compile Unicode's classes | ASCII would pay for compiling them on every segment, and `\w{30}` would pass the limit on size. Not built. |
| Replace each character of the text by a stand-in of its class and length | Classes stay tiny, but ranges in the pattern must be exempt, and every group would need the copy. Not built. |
| Compile for ASCII, and again for two-byte or all characters when such a text is first met | Chosen. A pattern without classes or edges is never compiled twice. |

Ignoring case needs no second automaton, since the cases of the pattern's own characters are written out, as PostgreSQL does.
`letters.sql` compares 13 classes and both cases of 2,000 characters with PostgreSQL, under C.utf8 and ICU. That also showed that `[[:cntrl:]]` has U+0080 to U+009F in every locale.
The engine takes all combining marks for parts of words and the C library does not, so an edge test refuses a text that has one of those.
The tables are Rust's and the engine's, of Unicode 16 or later, and the reference's C library has 14. Letters that were added since differ.

## What it costs

The segments' processor time in ms, for 2 million distinct texts of 38 bytes, of which reading takes about 72. Each is the range of three alternating runs, on a busy machine.
In the mixed column one text in twenty has an `Ü`, which the C locale got wrong.

| | ASCII, before | C.utf8 | Mixed, before | C.utf8 |
| --- | ---: | ---: | ---: | ---: |
| `lower` | 78-79 | 75-78 | 84-87 | 91-101 |
| `initcap` | 288-295 | 240-249 | 296-312 | 313-324 |
| `ILIKE '%ab%gmbh%'` | 129-137 | 122-130 | 132-138 | 143-147 |
| `~* '\mab\w+ f'` | 232-263 | 254-265 | 251-265 | 269-293 |
| `~ '^\w+ \w+ \w+ '` | 208-215 | 197-214 | 219-224 | 226-236 |
| `regexp_replace` of `\s+` | 317-346 | 236-289 | 368-383 | 284-300 |
| `lower(x COLLATE "C.utf8")` | 1,030-1,046 | 77-80 | 1,031-1,232 | 85-90 |

Two of these were slower at first. `regexp_replace` took 586 to 647, and the guess was the test for ASCII. The profile had `memmove` instead: the handle of a compiled pattern
had room for a whole pattern, and one more function now passed it on for each row. Boxing that variant gained more than had been lost.
`initcap` took 326 to 330 while it tested each row, and got a kernel that tests the batch.

## The binder

It used to track collations only once a statement had named one, and took each later column that nobody had noted to be in doubt. Tracking from the
start would have turned every such omission into a refusal of plain `lower(x)`. So doubt begins only when a statement meets a collation that is unlike
its database's. The catalog's names have "C", as in PostgreSQL, and are noted without raising doubt.

Checks, RETURNING, `excluded` and policies all get their rows from `row_of`, which now notes the table's collations. Otherwise a row would have been checked under its source's.
COLLATE's mark used to stay in the plan, where it copied each value and hid the column from pruning. `simplify` now drops it.

## The first database

It is not stored until it is altered, and an absent locale must mean C. A commit at founding would have made every new cluster's history begin at 1.
A new command could not share the first log entry with the raise of the version, since its form is refused until that is applied.
So `RaiseVersion` does it, when it takes a cluster without commits from the first version to 6. The past is replayed from the same catalog.

## Found on the way

`pg_dump` failed on any table whose name begins with a letter beyond ASCII, since it asks for `typname[0]` and a `"char"` cannot hold that byte. That one comparison now looks at the letter.

## Left

The C library's other locales, such as `en_US.utf8`. Turkish, Azeri, Greek and Lithuanian, which have rules of their own for case. Nondeterministic collations.
Under ICU: `initcap`, arrays, range partitions, and skipping files by a range.
The strings within `jsonb` are ordered by the database's locale, so an ICU database refuses to order it. At first it went by their bytes.
