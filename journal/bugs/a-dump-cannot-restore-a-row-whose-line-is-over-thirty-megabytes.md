# A dump could not restore a row whose line is over thirty megabytes

- **Found by** the work on [long values in dumps](a-dump-cannot-restore-a-table-that-has-a-bytea-of-five-megabytes.md), which left this case.
- **How it showed.** `pg_dump` succeeded, but none of a table's rows were restored if one had over 15 MB of `bytea`, or over 30 MB of text.
- **Cause.** A line travelled to a segment as text, in one batch of at most 32 MiB, and parsing it there took three times its length. A higher limit could not help.
- **Fix.** From cluster version 5, the coordinator parses a text or CSV line of over 16 MiB, and sends its values (`copy/src/long_rows.rs`). A line may take 128 MiB, which is four times the longest row that a motion carries to a dump.
- **Test.** The reproduction of this name. Digests also matched for 16 million backslashes, and for CSV with 7 million quoted line feeds amid short rows, with a `serial` in the order of the lines.
  On segments of 256 MiB, a distributed table's rows of 28 MB went out and came back. [The longest rows](a-dump-cannot-restore-a-replicated-row-of-twenty-eight-megabytes.md) were mended later.
- **Cost.** A quote that is never closed is noticed only after 128 MiB, for which the session reserves 480 MiB. A bad line of over 31 MiB fails the load even under a reject limit, as any such line did.
