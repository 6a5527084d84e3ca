# A disk without free inodes failed queries that spill

- **Seen:** `faults --soak 60 --seed 770302` on 7830c48b failed: 136 runs of one query of the close got 53100. The run had three faults in which one host had no inodes. No answer was wrong.
- **Cause:** Such a host [gives up its roles](a-disk-without-free-inodes-keeps-its-roles-and-fails-every-load.md), but only after 10 to 15 s. Until then a spill's ENOSPC counted as the statement's own fault.
- **Fix:** If the disk has bytes but no inodes, a failed spill counts as a failure of the host, as on a read-only disk. The query is run again until the roles have moved. The soak is unchanged.
- **Test:** `promise/a-disk-without-free-inodes-fails-queries-that-spill.py`. The hour's soak with that seed has passed since.
- **Cost:** Where the roles cannot move, as when most hosts lack inodes, such a query is tried for a minute and then gets 40001. It got 53100 at once.
  A statement that spills on that host's own coordinator, such as a held cursor, waits until the coordinator ends its session with 57P01. It too got 53100 at once.
