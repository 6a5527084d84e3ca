# Wide Parquet files, and folders that a filter skips

## Wide files

Parquet of 40 texts or 200 floats failed with 53200 on an idle cluster. pyarrow writes a dictionary and pages of 1 MiB for each column, and DuckDB
one page for each chunk, so a decoder needs hundreds of megabytes to give its first row. A segment has 256 MiB.

| Option | Verdict |
| --- | --- |
| Decompress pages as streams | Snappy has no such mode, and the library hands its decoders whole pages. Not built. |
| Split the columns by the footer's sizes | The footer gives chunks, not pages. A long, narrow row group would be spilled for nothing. Not built. |
| Read each chunk's first page header beforehand | One more request to a bucket for each column. Not built. |
| Try all the columns, and on a refusal read the rest of the row group in passes through temporary files | Built. A narrow file pays nothing, and a wide one reads again at most what had fitted. |

A bucket's reader kept twelve windows and evicted the least recently used, which is the worst rule for a cycle of thirteen: it fetched 34 times the file.
Each chunk now has its own window, which never reaches past it, and short neighbours share a request.

## Skipping folders

Hive, Spark and DuckDB let `day=...` overrule a file's column, so skipping is always right for them. Ledgerline had promised the opposite, and a folder
`day=2025-03-01` above files with a timestamp called `day` is not rare. Skipping by the folder alone would then lose rows without a word.
So one of the listed files is opened, and if it has the column the listing is made again in full. Only a lake that mixes both kinds, with contradictions, can still differ.

## Rounding

Nanoseconds were refused unless they were whole microseconds, and a `numeric` unless it fitted 18 places. That turned away every pandas timestamp from a clock, and every average.
Times now round as the same text would in CSV. DuckDB truncates, and so can differ by a microsecond.

## Which folders may be skipped

A file's own column comes before its folder's name, and a skipped folder is not opened. At first one kept file was looked at. If it lacked the column while a skipped file contradicted its folder, a WHERE lost rows that the whole table showed.

| Option | Why not |
| --- | --- |
| The folder always wins, or a contradiction always fails | Tables whose files all have the column, with any values, are read today. |
| Open a file of each skipped folder | That is the cost which skipping saves. |
| Each segment reports what it saw, and the coordinator compares | A streamed result ends before the reports have come. |
| **The first and last file decide, and each reader checks** | Two files are opened once more. A table whose middle files alone lack the column is refused. |

Both ends are used because a writer that changes adds or drops the column from some day on. Of 240 random tables of Parquet, CSV and JSON, each was either refused whole or gave the same rows under five filters.
