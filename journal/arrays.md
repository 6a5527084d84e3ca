# Arrays

## The problem

Drivers and tools cannot work without arrays. psycopg and JDBC send a list as one, for `= ANY ($1)`; the catalog queries of
psql, SQLAlchemy and JDBC use subscripts, `array_agg`, `unnest` and `ARRAY(subquery)`. But every operator, the column file, the
spill files and the interconnect switch on a closed list of layouts.

## How an array is held

| Option | |
| --- | --- |
| A new layout, Arrow's `ListArray` | Subscripts take constant time. Every hash, sort, spill, encoding and size estimate needs a recursive case. Not built. |
| PostgreSQL's binary form, as bytes | Nothing to convert for a binary client, but the bytes do not sort as the arrays do. Not built. |
| **Elements end to end, each in a form that sorts, as bytes** | Chosen, by reasoning and not by measurement. |

With no header, joining two arrays is joining their bytes. So `array_agg` is the `string_agg` that was there, with its ordering,
its spilling and its accounting; and columns, keys, sorts, joins and zone maps needed no change. The price: a subscript walks
the array, and there is no room for a second dimension or another lower bound, which get 0A000.

`1.0` and `1.00` are equal and must look different, so no one string of bytes can be both their value and their key. `bpchar` had
that trouble already, and the binder's rule for it, "compare, group and sort by a key instead", now serves arrays of `numeric`,
floats, intervals and `char(n)` too.

A `regclass` is its oid and then its name, since a segment may have to spell it and has no catalog. For the same reason it
may not be a table's column: it would go on showing an old name.

## `= ANY`, and the shapes that were slow

The first version made every constant array a list, for `=`, and otherwise walked the array for each row. These are single runs of a development
build, on a busy machine, over 5,000,000 rows on three segments. They show which shapes were quadratic, and no more than that.

| Filter | First | Now | How |
| --- | ---: | ---: | --- |
| `id = ANY` of 1,000 | 0.01 s | under 0.01 s | a list: hashed, and prunes files |
| `id = ANY` of 1,000,000 | 53200 | 1.2 s | above 50,000 items, a semi-join with the elements |
| `id::float8 = ANY` of 5,000 | 19.8 s | 0.05 s | lists of floats, intervals and wide numbers are hashed too |
| `id > ALL` of 5,000 | over 20 s | 0.02 s | only the least, the greatest and a NULL can matter |
| `id = ANY ((SELECT array_agg(...))::int8[])` of 10,000 | over 20 s | 0.01 s | a semi-join, instead of a copy of the array in each row |

`a[i]` for each `i` of `generate_subscripts(a, 1)` is still quadratic: 1.8 s for 30,000 elements. `unnest` is not, since it keeps its place.

## What went wrong

- `char(n)` is held without its blanks, and at first so were its elements. 200 values of `char(10000000)` made an array of 600 bytes that was spelled in
  2 GB, and the coordinator reached 3.3 GiB. Elements now hold their blanks. The same query without the array had always broken the cap
  (1.3 GiB for 100 rows), because a whole batch was spelled at once; such rows are now sent a few at a time.
- `ARRAY(SELECT ... ORDER BY ...)` cannot rely on the order in which rows reach an aggregate. The binder copies the keys of the
  subquery's sort, or the places of its `unnest`, into the aggregate. `array_agg` and `string_agg` over a sorted subquery get the same.
- Binary `COPY TO` sent its header as a message of its own. The protocol allows that, but PostgreSQL does not do it, and ADBC could read no result.
- JDBC asks the catalog about a result's columns by the table and column numbers in RowDescription, which were zero.

## `pg_sleep`

An expression cannot give up its thread, and a sleeping thread would let a few clients stop a segment. So a call only moves a
deadline, and the meter between operators waits for that. A hundred sessions that slept 3 s at once ended in 3.2 s, and a scan among them took 0.02 s.
The price is that the other expressions of the same rows are computed before the sleep, not after it.
