# An old file log skips its files after its table is made again

- **Found by** an independent test of the fix. It is open.
- **How it shows.** A table is dropped, made again and given rows. A file whose entry is from before cluster version 4 then gives `COPY 0`.
- **Cause.** The entry has only the table's name, and the catalog does not say when a table was made.
- **Left to try.** Set `lost_rows_at` in each new table. That was not built: it would also refuse the old entries of every table that is restored from a dump, or rebuilt by a copy, with all its rows.
- **Test.** The reproduction of this name.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
