# A file log could not load a partition of a restored table

- **Found by** an independent test of the fix.
- **How it showed.** After `restore --table`, each COPY with FILE_LOG that named a partition gave 40001. No release did that.
- **Cause.** The record of the first load after a restore was addressed to the partition, and only a root can take it.
- **Fix.** It is written to the root, and read from there.
- **Test.** The reproduction of this name.
- **Cost.** None.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
