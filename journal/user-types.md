# The users' types

**Problem.** Schemas such as AdventureWorks' and pagila's stopped at their first CREATE DOMAIN or CREATE TYPE. The engine's `Type` is small, is copied freely, and knows no catalog.

## Domains

A domain never reaches the engine. A column, parameter or variable has the base type, and remembers the domain's id beside it.
A write joins the domain's checks to the table's. A cast passes through a small program that returns its argument or fails.
A `Type::Domain` was not built: every kernel's choice and every rule would have to look through it. The price is that an expression has the base type.

## Enums

| Option | Verdict |
| --- | --- |
| Text under a collation that lists the labels | Not built. Zones, partitions and sorts on the segments would each need the list. |
| An integer, with the labels inside `Type` | Not built. `Type` would need an interning table in each process, and ADD VALUE would change every column's type. |
| An integer, with labels from the catalog | Not built. A label between two others needs room, and every output needs the catalog of the right moment. |
| Bytes: a sort key, a zero, and the label | Chosen. |

The key is a fraction, so there is always room between two labels, and ADD VALUE rewrites nothing. Bytes compare, hash, prune and get a dictionary as they are.
Output needs no catalog, in the past too. Only input does, and a plan carries just the enums that it reads from text.
The price is that RENAME VALUE would have to rewrite tables, and is refused.

Over a million rows, in a development build on a busy machine, the best of seven took:

| Query | Base type or text | Domain or enum |
| --- | --- | --- |
| `sum` | 26 ms | 20 ms |
| GROUP BY | 24 ms | 32 ms |
| `count` under `=` | 17 ms | 26 ms |

The first row runs one plan twice, so it shows the noise. The others have not been timed on a release build.

## The rest

- A composite type is a view without a query. Row types, privileges and dependencies then needed nothing new.
- A generated column is one more projection before rows are stored. An UPDATE assigns it if it assigns an input.
- A partial unique index is a key whose check filters both sides.
- A schema is renamed by making it anew under its id and replacing its members, so there is no new kind of change to the catalog.
- A batch of writes to a table with a generated column or a partial key at first ran row by row. It is [now gathered](batches-of-inserts.md#generated-columns-partial-keys-and-functions).

## Variables of a domain

A function with a variable of a constrained domain was left to the interpreter, so it ran for each row on the coordinator and could run no query.
The compiler now passes each assignment through the domain's program, as a cast does. Over 10,000 rows that took the processor time from 1,471, 1,605 and 1,727 ms to 13, 18 and 17, in alternating runs of release builds.

## What led

PostgreSQL 15's `domain.sql`, `enum.sql` and `generated.sql` found three omissions: an element assigned to an array of a domain went unchecked,
COPY's WHERE could read a generated column before it was computed, and ALTER TABLE ONLY could drop an expression.

Tests beside the other features found four more ways past a check:

- CLONE and UNDROP under REPEATABLE READ, and `restore --table`, do not read their rows, and so missed a constraint that the domain gained meanwhile. Each now locks the domain and compares it with the latest.
- A file log that a stranger had planted could run her code as the loader, through a domain or a generated column.
- A routine's variable kept a label whose ADD VALUE was rolled back, and stored it. A statement now reads each such value again from its text.
- A log of rejected rows could have a domain's column or a generated one, which nothing would have checked or computed.

With `tsvector` and `xml` read as text, all of pagila's 22 tables and 65 of AdventureWorks' 68 hold PostgreSQL's rows. Seven of those are empty, for want of their files.
The other three need `bit`. Three of pagila's eight views need CREATE AGGREGATE. AdventureWorks' missing views need `xpath`, `money` or `crosstab`.
