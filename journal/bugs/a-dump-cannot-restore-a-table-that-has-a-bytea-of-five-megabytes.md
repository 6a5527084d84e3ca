# A dump could not restore a table with a long value

**How it showed.** A `bytea` of 5 MB made a line of 10 MB, and the COPY of its whole table failed with 54000. An independent test found it.

**Cause.** COPY took lines of 8 MiB, and a table holds values of 16 MiB.

**Fix.** A line from a client may take 31 MiB, which fits in one batch of a motion. Its memory was reserved already. Dumps with texts of 15 MB, and with 15 million backslashes, loaded with peaks of 170 MiB on a segment and 357 MiB on the coordinator. Files keep their limit, since each worker of a segment may be cutting one.

**Test.** The reproduction. **Cost.** A quote that is never closed is noticed later.

**Left.** A line of 32 MB, from a `bytea` of 16 MB, gives 53200 on a segment of 256 MiB, and a longer one gives 54000. A higher limit cannot cure that. The coordinator would have to parse such a line, and send its values one by one. [It now does](a-dump-cannot-restore-a-row-whose-line-is-over-thirty-megabytes.md).
