# The history said that a query which spilled had spilled nothing

**How it showed.** On 36 segments, 16 of 18 runs of a report that spills hundreds of megabytes had `spill_bytes` 0. An independent test found it.

**Cause.** A streamed query ended with its last row, and the history took its counters then. The segments' reports came just after, and beyond 32 segments by way of hubs. A retry also cleared the count.

**Fix.** A query that has run for 100 ms waits for its reports, for at most a fifth of its time and 2 s, unless it has a limit and no sort, when segments may be far from done. Retries keep the count. Writing the entry later was rejected, since entries would leave their order.

**Test.** The reproduction of this name. **Cost.** Such a query ends one message later, or two by way of hubs. A quicker one, and an attempt that fails, may still lack some segments' figures.
