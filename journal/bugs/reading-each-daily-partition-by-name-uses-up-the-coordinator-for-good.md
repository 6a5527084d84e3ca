# Reading each daily partition by name used up the coordinator for good

**How it showed.** After counts of 1,400 partitions the coordinator stood at 970 MiB, and refused every query from then on. An independent test found it.

**Cause.** The cache of statistics had no bound in bytes, and nothing emptied it.

**Fix.** It holds an eighth of the cap, and the least recently used go first. It is cut to 4 MiB when the process is getting full, and before a session is refused what it wants to keep. A query pays for the statistics that it holds, and beyond a thirty-second of the cap, or if it is refused, plans without their commonest values. A fixed 64 MiB was too much for a small coordinator, since the planner copies them.

**Test.** The reproduction of this name, in a smaller form. **Cost.** Statistics that were evicted are gathered again. The entries of dropped tables are still pruned, or temporary tables would fill the cache.
