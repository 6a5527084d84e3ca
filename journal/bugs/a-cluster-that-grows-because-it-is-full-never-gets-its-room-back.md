# A cluster that grows because it is full never gets its room back

- **Found by** an independent test of the operator's tools.
- **How it shows.** Hosts are added after a load got 53100. A third of the rows move, but the old hosts keep their space, and `rebalance` never ends.
- **Cause.** `Mover::compact` rewrites files on all segments in one transaction, and needs room for the new files before the old ones go. One full disk fails the step for all.
- **Tried.** `32f70246` had statements leave 256 MiB, or a thirty-second of a small disk, and after 53100 rewrote one file on one segment at a time in that room.
  On the test's disks that is 8 MiB, while a merged file has up to 48, and filled to the last load they stayed full. It may have served large disks, but nothing showed that, and it took room from every cluster. It was undone.
  A mirror's fetches for the background's whole steps could also take that room.
- **Tried next.** `861fee01` needed no room. After 5 s of 53100 the table became `Moving` again, a full segment parked the rows of its first 512 MiB on the newest segment, rewrote the rest, and took them back.
  In two runs of the reproduction the old hosts went from about 217 MiB to 115, but `rebalance` still timed out, for copies that had yet to go home. Of three runs of a variant that checked counts and sums throughout, one finished the table in 91 s and two did not finish. No answer was wrong.
  The later runs also had stand-ins avoid disks that they would fill, and pardoned a copy once its disk had room. It was undone, since a table that is stuck with parked rows is worse off than before.
- **A second cause.** Roles do not settle when most disks are full. A copy with under 64 MiB free loses its role, and its stand-in is put on a disk with just over that, which it fills. It then takes any room that a rewrite gains.
  Once a segment has four copies, `replace_mirror` appoints a full one as better than none, and `next_step` drops it again for its disk. One run went through 5,600 epochs in under three minutes, and the mover found those segments unavailable.
- **Fix.** [Disks have a budget](../disk-budget.md). Loads leave a reserve that holds a whole file, which the first attempt's did not. Segments that share a short disk rewrite in turn, each what fits.
  A disk that loads have filled no longer counts as failed, and a mirror that nothing can replace is kept. No row is parked.
- **Test.** `layout/a-cluster-that-grows-because-it-is-full-never-gets-its-room-back.py`. It once passed by chance, so it loads until five loads in a row are refused, and counts the rows.
  In `layout/a-full-cluster-cannot-spread-a-table-to-a-new-host-of-the-same-size.py` the new host's disk is small too.
- **Cost.** The reserve, on every disk.
