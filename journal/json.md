# JSON is text in normal form, and a row carries its own heading

## The problem

Events come with a payload, and analysts reach into it. Ledgerline could store and build `json`, but not take it apart, and had no `jsonb` and no rows as values,
so not even `json_agg(t)`. The aim was PostgreSQL's answers at DuckDB's speed.

## How a `jsonb` is held

| Option | For | Against |
| --- | --- | --- |
| A binary tree with offsets, as in PostgreSQL | A key is found by a binary search. | It would be `Layout::Bytes`, which has no dictionaries and no token compression. Showing a value must print it. `json` would need a second reader. |
| Shredded into a column for each key | Only the wanted key is read. | A new file format, and a schema that changes from file to file. |
| **The text that PostgreSQL shows** | It is stored, moved and shown as any text is. One reader serves `json` too. Numbers keep all their digits. | A key is found by a scan. |

Only the last was built. The others were weighed on paper: the whole value must be read and decompressed under either of the first and the last, so the
scan need only be cheap beside that. Shredding is the one that could do much better, and stays possible, since it would be an encoding of the same type.

The scan is cheap because the text was checked when it came in. `children.rs` compares 64 bytes at once, masks out the strings as simdjson does, and visits only brackets and commas.
A `jsonb` has each key once, so a search stops when it finds it. A `json` must be read to its end, because the last of two equal keys counts.

`1.0` equals `1`, so the text does not compare as the values do. `char` and arrays of floats already had that problem, and `key_of` solves it for all of them:
a comparison, a sort or a grouping goes by a key that is computed from the value.

The expanding functions make an array and unnest it, and the aggregates are `array_agg` with a function after it. So no operator changed, and they spill,
fail over and run in windows as arrays do. They share the limit of 16 MiB for a value.

## Rows as values

`Type` is `Copy`, and so cannot list fields. A table of shapes for the whole process would grow with every hostile query, and would have to be sent with each plan.
Instead the binder numbers the shapes of one statement, as PostgreSQL numbers a session's, and each value begins with a heading of its fields' names and types.
The binder's number serves field access and type checks; the heading serves output, JSON and keys, on any segment. It costs some bytes a row, and no record is stored.

A row that an outer join did not find is NULL, which is not the same as a row of NULLs. That needs a marker column beneath the join. Adding one to every outer join
would have changed every plan, so it is put into the finished plan of FROM, and only if a whole row asked for it.

## TABLESAMPLE REPEATABLE

A draw by row id is the cheap way, but compaction changes row ids in the background, so the same seed would give another sample of an unchanged table. A draw by the row's
values is stable, but keeps or drops equal rows together, and a table of few distinct rows would get all or nothing. So the draw is by the values and by the row's number among its equals.
That reads every column and sorts the rows.

## What the checks found

PostgreSQL's regression SQL found that `row_to_json(i)` ignores the column aliases of a table, that a whole row has its table's type and not `record`, and that `text(row)` is no cast.
Of the 1,523 statements in `json.sql`, `jsonb.sql` and `json_encoding.sql`, 991 have the same answer or error, none differs, 463 are refused, and the rest cannot be compared.
A primary key of `jsonb` let `1.0` and `1.00` both in, because rows are spread by their bytes and a key is checked on each segment. So did one of `numeric[]`. Such a table is now refused.
`bench/benchmarks/payloads.py` ran once on a release build of `41bfe11d`, on a busy machine. Its 20 cases gave DuckDB's answers, in 1.06 times its processor time by the geometric mean. Those that extract a value or test for one took 0.5 to 1.1 times. **That flattered us:** [three runs on a quiet machine](speed.md#json-2e1dfe68-2-million-payloads) gave 1.8 to 2.0 times, with 5 or 6 cases over twice.
Three took over twice as long: reading a payload as text (4.2), building objects (2.5) and casting text to `jsonb` (2.2).
Adding `jsonb - text` made `'1' - '1'` resolve, which showed that we guessed unknown operands one at a time where PostgreSQL guesses all or none.
