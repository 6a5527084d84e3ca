# The features of 0.5, timed by each interface

Each feature had been timed by its author, if at all, and by itself. These runs look for cliffs of ten times and for squares, where features meet.
All are of release builds, with eight segments. The cluster, PostgreSQL 15 (without fsync) and the client shared 12 cores, and the machine's others were compiling.

## The cliffs

The first figures are of 29178125b. Each is one run of `bench/benchmarks/features.py`, at 1,000 rows.

| Milliseconds | Before | After | PostgreSQL | |
| --- | ---: | ---: | ---: | --- |
| 1,000 UPDATEs by psycopg, with a generated column | 10,844 | 30 | 19 | [Mended](../batches-of-inserts.md#generated-columns-partial-keys-and-functions) |
| 1,000 upserts by JDBC, likewise | 13,839 | 95 | 23 | |
| 1,000 UPDATEs by psycopg, with a partial unique index | 22,043 | 35 | 20 | Mended, unless rows enter the index |
| 1,000 upserts by JDBC, likewise | 17,904 | 110 | 16 | |
| 1,000 calls of a function with a variable of a domain | 127 | 6 | 2 | [Mended](../user-types.md#variables-of-a-domain) |
| 1,000 UPDATEs with RETURNING | 7,895 | 6,556 | 15 | Left: a batch's rows would have to be dealt to its statements |
| 1,000 INSERTs under a CHECK that reads a table | 5,586 | 5,794 | 24 | Left: it could read the batch's own table |

Domains at first seemed to stop batches too. That table had a partial index from an earlier step.

RETURN NEXT takes 8 µs for each row of a loop, 33 times PostgreSQL's time. It is linear, and was left.
An export to many folders takes 0.5 ms for each, and a load from them 0.2 ms.
`initcap` and `string_agg(DISTINCT ...)` under an ICU collation give 0A000, so their steps do without them.

## Every step

`bench/benchmarks/features.py`, once, after the changes. Every result that both servers give was compared, and none differed.
A batch has 1,000 statements, and a step of single statements 100. PostgreSQL gets JDBC's batches by psycopg, and JDBC's figures include a cold JVM.
The processors' figure for COPY and ADBC includes fetching the rows that are then sent.

| Milliseconds | 1,000 rows | PostgreSQL | 300,000 rows | Its processors | PostgreSQL |
| --- | ---: | ---: | ---: | ---: | ---: |
| copy in: control | 15 | 4 | 93 | 923 | 287 |
| copy in: domains | 12 | 5 | 84 | 823 | 441 |
| copy in: enums | 14 | 9 | 181 | 1,439 | 328 |
| copy in: generated | 13 | 5 | 128 | 1,154 | 496 |
| copy in: unique control | 23 | 7 | 105 | 854 | 869 |
| copy in: partial unique | 19 | 5 | 110 | 890 | 683 |
| copy in: partial unique, all outside | 18 | 3 | 94 | 856 | 301 |
| copy in: ICU | 11 | 3 | 92 | 816 | 281 |
| ADBC in: control | 17 | 6 | 239 | 957 | 382 |
| ADBC in: domains | 18 | 8 | 239 | 959 | 511 |
| ADBC in: enums | 20 | 11 | 293 | 1,739 | 424 |
| ADBC in: generated | 19 | 7 | 301 | 1,122 | 666 |
| ADBC in: partial unique | 23 | 7 | 276 | 1,021 | 808 |
| ADBC out: control | 5 | 2 | 194 | 225 | 162 |
| ADBC out: enums | 5 | 6 | 166 | 259 | 172 |
| out: control | 4 | 1 | 81 | 184 | 130 |
| out: enums | 3 | 5 | 77 | 183 | 153 |
| update: control | 10 | 3 | 14 | 64 | 435 |
| update: domains | 9 | 3 | 14 | 67 | 452 |
| update: generated | 10 | 4 | 73 | 418 | 705 |
| update: partial unique | 20 | 4 | 28 | 133 | 617 |
| update: partial unique, few come in | 20 | 5 | 19 | 65 | 30 |
| update: enums | 10 | 3 | 17 | 84 | 432 |
| enum: from text | 6 | 1 | 11 | 54 | 94 |
| enum: join by text | 7 | 2 | 10 | 47 | 112 |
| enum: group, sort | 4 | 1 | 8 | 40 | 31 |
| enum: LIKE, json | 3 | 1 | 14 | 51 | 43 |
| enum: in its range | 3 | 13 | 5 | 18 | 982 |
| enum: position in range | 4 | 4 | 21 | 117 | 274 |
| enum: add a label in the middle | 9 | 1 | 9 | 14 | 0 |
| enum: sort afterwards | 3 | 1 | 5 | 21 | 29 |
| domain: cast | 4 | 1 | 9 | 38 | 134 |
| domain: add a constraint | 15 | 1 | 15 | 29 | 41 |
| generated: add a column | 15 | 8 | 79 | 430 | 215 |
| partial unique: create | 12 | 2 | 15 | 45 | 39 |
| sort: control | 7 | 2 | 18 | 104 | 509 |
| sort: ICU | 5 | 2 | 89 | 644 | 334 |
| top ten: ICU | 3 | 1 | 41 | 217 | 38 |
| min and max: ICU | 5 | 2 | 44 | 254 | 66 |
| range: ICU | 4 | 1 | 74 | 436 | 37 |
| range join: ICU | 7 | 27 | 139 | 816 | 4,233 |
| string_agg in order: ICU | 5 | 5 | 62 | 349 | 521 |
| median: ICU | 5 | 2 | 68 | 309 | 191 |
| join: ICU | 4 | 1 | 15 | 89 | 116 |
| letters: control | 3 | 1 | 13 | 74 | 86 |
| letters: C.utf8 | 4 | 2 | 52 | 329 | 194 |
| letters: ICU | 3 | 2 | 35 | 209 | 250 |
| regex: control | 3 | 3 | 20 | 136 | 250 |
| regex: C.utf8 | 4 | 2 | 46 | 279 | 174 |
| regex, one row at a time: control | 138 | 33 | 116 | 128 | 20 |
| regex, one row at a time: C.utf8 | 335 | 32 | 322 | 355 | 30 |
| regex of each row: control | 14 | 11 | 13 | 74 | 26 |
| regex of each row: C.utf8 | 41 | 21 | 41 | 217 | 27 |
| call: control | 7 | 2 | 8 | 34 | 33 |
| call: SECURITY DEFINER | 7 | 9 | 10 | 40 | 1,520 |
| call: with a domain and an enum | 6 | 2 | 8 | 31 | 184 |
| copy in: CHECK that reads | 17 | 12 | 124 | 1,080 | 1,904 |
| RETURN QUERY: LATERAL | 5 | 7 | 6 | 22 | 105 |
| RETURN QUERY: twice | 47 | 1 | 129 | 328 | 168 |
| RETURN QUERY: joined | 46 | 2 | 162 | 481 | 404 |
| RETURN QUERY: into a table | 57 | 3 | 304 | 1,016 | 267 |
| RETURN QUERY: 100 in a loop | 236 | 13 | 325 | 920 | 2,404 |
| RETURN QUERY: of a write | 21 | 7 | 26 | 109 | 543 |
| RETURN NEXT | 21 | 1 | 2,424 | 2,811 | 74 |
| view: create | 21 | 6 | 27 | 104 | 83 |
| view: REFRESH, unchanged | 17 | 10 | 22 | 89 | 94 |
| view: REFRESH, a thousandth changed | 17 | 10 | 22 | 86 | 69 |
| view: REFRESH, all changed | 18 | 12 | 26 | 97 | 80 |
| export: control | 8 |  | 49 | 298 |  |
| export: 4 folders | 10 |  | 158 | 359 |  |
| export: 730 folders | 388 |  | 573 | 1,047 |  |
| export: 730 folders of CSV | 340 |  | 534 | 877 |  |
| export: 9,973 folders | 541 |  | 5,326 | 8,113 |  |
| import: control | 17 |  | 91 | 614 |  |
| import: 730 folders | 128 |  | 224 | 1,382 |  |
| import: 9,973 folders | 164 |  | 1,698 | 9,288 |  |
| UPDATE batch: control, by psycopg | 41 | 19 | 42 | 83 | 22 |
| UPDATE batch: control, by jdbc | 67 | 15 | 66 | 335 | 23 |
| UPDATE batch: domains, by psycopg | 29 | 22 | 44 | 91 | 23 |
| UPDATE batch: domains, by jdbc | 65 | 13 | 70 | 368 | 22 |
| UPDATE batch: enums, by psycopg | 30 | 25 | 45 | 102 | 29 |
| UPDATE batch: enums, by jdbc | 69 | 18 | 75 | 361 | 32 |
| UPDATE batch: generated, by psycopg | 30 | 19 | 41 | 89 | 33 |
| UPDATE batch: generated, by jdbc | 71 | 20 | 68 | 300 | 22 |
| UPDATE batch: partial unique, by psycopg | 35 | 20 | 48 | 118 | 35 |
| UPDATE batch: partial unique, by jdbc | 92 | 14 | 90 | 424 | 22 |
| UPDATE batch: by text, by psycopg | 34 | 16 | 47 | 98 | 40 |
| UPDATE batch: by text, by jdbc | 68 | 17 | 70 | 319 | 25 |
| UPDATE batch: with a version, by psycopg | 45 | 20 | 41 | 89 | 23 |
| UPDATE batch: with a version, by jdbc | 75 | 15 | 66 | 295 | 23 |
| UPDATE batch: RETURNING | 6,556 | 15 | 3,745 | 5,002 | 16 |
| upsert batch: control, by psycopg | 50 | 19 | 54 | 125 | 22 |
| upsert batch: control, by jdbc | 83 | 19 | 86 | 352 | 22 |
| upsert batch: domains, by psycopg | 47 | 14 | 49 | 109 | 26 |
| upsert batch: domains, by jdbc | 84 | 19 | 92 | 410 | 24 |
| upsert batch: enums, by psycopg | 40 | 22 | 52 | 113 | 24 |
| upsert batch: enums, by jdbc | 81 | 19 | 79 | 360 | 24 |
| upsert batch: generated, by psycopg | 42 | 34 | 46 | 105 | 24 |
| upsert batch: generated, by jdbc | 95 | 23 | 86 | 329 | 45 |
| upsert batch: partial unique, by psycopg | 51 | 32 | 52 | 133 | 37 |
| upsert batch: partial unique, by jdbc | 110 | 16 | 104 | 475 | 30 |
| DELETE batch: generated, by psycopg | 40 | 10 | 39 | 86 | 17 |
| DELETE batch: generated, by jdbc | 43 | 18 | 57 | 240 | 21 |
| INSERT batch: CHECK that computes, by psycopg | 34 | 13 | 31 | 47 | 17 |
| INSERT batch: CHECK that computes, by jdbc | 48 | 18 | 49 | 235 | 15 |
| INSERT batch: CHECK that reads, by psycopg | 5,794 | 24 | 6,968 | 21,211 | 25 |
| INSERT batch: CHECK that reads, by jdbc | 5,480 | 17 | 7,443 | 22,547 | 33 |
| INSERT batch: partial unique, all outside, by psycopg | 67 | 16 | 88 | 181 | 23 |
| INSERT batch: partial unique, all outside, by jdbc | 133 | 11 | 148 | 457 | 37 |
| single INSERTs: control | 774 | 11 | 1,149 | 1,811 | 19 |
| single INSERTs: enums | 771 | 11 | 1,080 | 1,631 | 18 |
| single INSERTs: partial unique | 1,144 | 12 | 1,512 | 3,222 | 23 |
| look-ups: control | 187 | 10 | 264 | 372 | 19 |
| look-ups: enums | 247 | 12 | 277 | 367 | 19 |
| look-ups: SECURITY DEFINER | 455 | 14 | 607 | 1,669 | 19 |

## Iceberg

pyiceberg wrote tables of six columns, with a list and a struct. Each is beside an external table over the same Parquet files, once, on 29178125b. There is no cliff.

| Milliseconds: Iceberg; Parquet | 1,000 rows | 2 million rows | 730 days in each of 4 commits | 200 commits |
| --- | --- | --- | --- | --- |
| A count and a sum | 9; 5 | 64; 54 | 263; 313 | 45; 29 |
| One id | 6; 4 | 202; 164 | 112; 408 | 22; 31 |
| One day | 5; 4 | 56; 60 | 19; 9 | 41; 26 |
| LIMIT 5 | 4; 3 | 10; 7 | 48; 114 | 25; 8 |
| CREATE TABLE AS | 25; 22 | 1,572; 1,636 | 555; 644 | 145; 126 |

Delete files, buckets and a REST catalog were not timed.

## Elsewhere

[Subscriptions to many tables](../subscriptions.md#many-tables), [a sink's batches](../batches-of-inserts.md#on-cores-of-its-own) and [the busy day's batches](../reusing-work.md#on-cores-of-its-own) are in their own entries.
