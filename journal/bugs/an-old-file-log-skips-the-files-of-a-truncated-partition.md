# An old file log skips the files of a truncated partition

This is open.

- **Found by** a reading of the docs, which admit it.
- **How it shows.** After a partition is truncated or dropped, the same load gives `COPY 0`, if the log's entries are from before cluster version 4.
- **Cause.** Those entries do not say which partitions a file filled. The catalog does not say when a partition was truncated, and keeps no trace of one that was dropped. So log and catalog are the same whether this file's rows went or another's.
- **Test.** The reproduction of this name.

None of these was built.

| Option | Why not |
| --- | --- |
| Refuse every such entry of a partitioned table | It stops each feed that still lists an old file, though nothing is lost. |
| At the next load, give such entries all the table's partitions | It misses what went before that load, as in the reproduction. The routine drop of the oldest partition would then stop the feed, and an entry would take 50 KB for ten years of days. |
| Read each such file once more, and see which partitions its rows belong in | It is the only source of the fact, and the one left to try. It reads all old files again, needs a load that routes rows but writes none, and misses a partition that was truncated and then filled with other rows. |
