# `rebalance` waits for a primary that has given up history

- **Found by** `faults --growth --faults 5 --seed 510101`, whose first growth is on disks that are 90% full.
- **How it shows.** Every row has moved, and `rebalance` gives up after 240 s with "copies of segments 0, 1, 3, 4, 5 are on their way home". `retire` waits for the same list.
- **Cause.** A primary that alone has shed history [lets its mirror lead](a-load-on-one-short-disk-stops-every-undo-though-the-mirror-has-the-history.md) until it has room.
  `status` took every such copy for one that is waiting to move. The load was up to 197, but the log shows each switchover some seconds after that copy's first shedding, and an idle cluster does the same.
- **Fix.** The leader's report names those segments. `status` shows them apart, and no command waits for them.
- **Rejected.** Sending the role home for the command's sake. UNDROP and clones of the shed moments would fail again.
- **Test.** The reproduction of this name.
- **Cost.** `rebalance` can return while one host has more primaries than another. `gp_segment_configuration` shows that, as before.
