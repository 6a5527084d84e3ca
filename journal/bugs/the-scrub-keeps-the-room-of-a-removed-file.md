# The scrub kept the room of a removed file

**Seen.** Once in twelve runs, no load fitted within 30 s of a full cluster's `rebalance`. In 54 more runs, three waited 6 to 16 s.
The first one's disks had 60 MiB less free than their folders accounted for. The room came back in the second in which the copies' scrubs ended, on all but the one whose scrub had not.

**Cause.** The scrub kept a file open while it paused between reads. Since it [spreads a pass](../long-queries-from-disk.md#the-scrub), a file of 30 MiB takes it up to a minute,
and on a large copy a pause can last for days. A compaction that replaced that file gave no room back until then.

**Wrong guesses.** History was suspected first: that one copy's does not give way to its neighbour's load, or that the horizon had stalled.
Loads fitted at once with seven amounts of free room around their floor, on both copies' disks.

**Fix.** The scrub opens the file for each read of 256 KiB. Before, processes held 11 to 224 MiB of removed files after `rebalance` in each of 12 runs.
Now they held none in any of 20, and a load fitted at its first or second try.

**Test.** `a_scrub_that_pauses_in_a_file_does_not_keep_its_room_once_it_is_removed`, in `crates/storage/tests/store`.
