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
