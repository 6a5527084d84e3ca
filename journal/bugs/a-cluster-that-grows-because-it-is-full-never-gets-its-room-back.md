# A cluster that grows because it is full never gets its room back (open)

- **Found by** an independent test of the operator's tools.
- **How it shows.** Hosts are added after a load got 53100. A third of the rows move, but the old hosts keep their space, and `rebalance` never ends.
- **Cause.** `Mover::compact` rewrites files on all segments in one transaction, and needs room for the new files before the old ones go. One full disk fails the step for all.
- **Tried.** `32f70246` had statements leave 256 MiB, or a thirty-second of a small disk, and after 53100 rewrote one file on one segment at a time in that room.
  On the test's disks that is 8 MiB, while a merged file has up to 48, and filled to the last load they stayed full. It may have served large disks, but nothing showed that, and it took room from every cluster. It was undone.
  A mirror's fetches for the background's whole steps could also take that room.
- **Left to try.** Keep room for a whole file, from mirrors' fetches too. Or need no room: move all of a file's rows to the new hosts, and bring back those that belong here.
- **Test.** `layout/a-cluster-that-grows-because-it-is-full-never-gets-its-room-back.py`, an expected failure. It once passed by chance, so it now loads until five loads in a row are refused, and counts the rows.
