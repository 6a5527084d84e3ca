# Large records that were committed together left a log that could not be loaded

**Seen** by an independent review. Thirteen sessions each altered a table of 3,650 partitions sixty times, and committed at once. Every process was
killed 5 s later. The leader then ran out of memory on each start, and the cluster stayed down.

**Cause.** Each record was under 16 MiB, and none made the catalog larger, so nothing bounded how many the log held before they were applied and purged.

**Fix.** `raft/backlog.rs`. Records of over 8 KiB take turns, 16 MiB at a time, and wait while more than 16 MiB has been applied since the last purge.

**Test.** `a_large_record_waits_until_those_before_it_are_applied_and_purged`. The case above depends on the moment of the kill and takes over a gigabyte, so it was
repeated by hand: with 13 to 24 sessions and kills after 2 to 8 s, the cluster was back within 2 s, and no restarted coordinator passed 480 MiB.

**Cost.** A large commit may wait for others, and for a snapshot. Each record is measured once more.

openraft drops a request for a snapshot while it builds one. If an installed snapshot had overtaken that one, the purge waited for a thousand more entries, and large commits with it. The request is now repeated. This was found by reading, and `a_snapshot_is_asked_for_again_if_an_overtaken_one_was_still_being_built` stages it.
