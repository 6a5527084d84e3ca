# An old file log skipped the files of a truncated partition

- **Found by** a reading of the docs, which admit it.
- **How it showed.** After a partition was truncated or dropped, the same load gave `COPY 0`, if the log's entries were from before cluster version 4.
- **Cause.** Those entries do not say which partitions a file filled. The catalog did not say when a partition was truncated, and kept no trace of one that was dropped.
- **Fix.** From cluster version 5, a table records when it was last truncated or lost a partition. An entry without storages from before that gives 55000.
- **Tests.** `an-old-file-log-is-trusted-though-it-does-not-match.py`. [Ownership](../file-logs.md) has since replaced this fix.
- **Cost.** A feed that still lists such a file stops at the first loss of any partition, though it may be another's, until the log is vouched for. One new field in the catalog.
- **What is left.** A partition that went before version 5 left no trace.

These were not built.

| Option | Why not |
| --- | --- |
| Refuse every such entry of a partitioned table | It stops each feed that still lists an old file, though nothing is lost. |
| At the next load, give such entries all the table's partitions | It misses what went before that load, as in the reproduction. The routine drop of the oldest partition would then stop the feed, and an entry would take 50 KB for ten years of days. |
| Read each such file once more, and see which partitions its rows belong in | It is the only source of the exact fact. It reads all old files again, needs a load that routes rows but writes none, and misses a partition that was truncated and then filled with other rows. |
