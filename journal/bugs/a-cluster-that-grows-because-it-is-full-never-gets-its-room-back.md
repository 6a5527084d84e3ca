# A cluster that grows because it is full never gets its room back (open)

- **Found by** an independent test of the operator's tools.
- **How it shows.** Hosts are added after a load got 53100. A third of the rows move, but the old hosts keep their space, and `rebalance` never ends.
- **Cause.** `Mover::compact` rewrites files on all segments in one transaction, and needs room for the new files before the old ones go. One full disk fails the step for all.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** After 53100, take smaller steps, one segment at a time. Keep room for one such step that loads cannot take.
- **Test.** `layout/a-cluster-that-grows-because-it-is-full-never-gets-its-room-back.py`, an expected failure.
