# An old file log of one partition skipped its files after a truncate

- **Found by** an independent test of the fix.
- **How it showed.** A load that named a partition gave `COPY 0` after a TRUNCATE, if its entries were from before cluster version 4.
- **Cause.** Only the root records when rows were lost, and the load looked at the partition.
- **Fix.** It looks at the root.
- **Test.** The reproduction of this name.
- **Cost.** Such an entry is also doubted once another partition has lost its rows, as it is if the load names the table.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
