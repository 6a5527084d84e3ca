# A dump cannot restore a row whose line is over thirty megabytes (open)

- **Found by** the work on [long values in dumps](a-dump-cannot-restore-a-table-that-has-a-bytea-of-five-megabytes.md), which left this case.
- **How it shows.** `pg_dump` succeeds, but none of a table's rows are restored if one has over 15 MB of `bytea`, or over 30 MB of text.
- **Cause.** A line travels to a segment as text, in one batch of at most 32 MiB, and parsing it there takes three times its length.
- **Tried.** The limit on a line rose from 8 to 31 MiB. A higher one cannot help: a line of 32 MB gives 53200 on a segment of 256 MiB.
- **Left to try.** Parse such a line on the coordinator, and send its values one by one.
- **Test.** `definitions/a-dump-cannot-restore-a-row-whose-line-is-over-thirty-megabytes.py`, an expected failure.
