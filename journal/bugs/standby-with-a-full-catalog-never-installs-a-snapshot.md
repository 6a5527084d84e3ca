# A standby never installed a snapshot

**Seen.** A standby with 400 MiB of views had no room to decode a snapshot beside them, and stayed behind for good.

**Cause.** Only the encoded size of the catalog was bounded.

**Fix.** The catalog may take a quarter of the memory, so two fit. A standby that has had no room for 10 s even so, as with a larger catalog from an earlier build, tries to install the snapshot. If that fails it restarts, and rejoins without the old state.

**Test.** The reproduction. `a_snapshot_for_which_there_is_never_room_is_let_through_in_the_end_and_a_damaged_one_is_not` stages the want of room, up to the failure that ends the process.

**Cost.** About 20 MiB of views' expressions fit, where 32 MiB did. `status` still does not compare a standby's log with the leader's.
