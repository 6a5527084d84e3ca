# A field that an earlier build skips splits the coordinators

**How it showed.** During a rolling upgrade within version 2, one coordinator could accept a commit that another refused, and their states then differed for good.

**Cause.** A `Replace` applies only while the relation is as its sender saw it. An earlier build skips the fields that it does not know, such as a partition's own defaults, so its catalog and its sessions lack them. Dropping a function depended on such a field too.

**Fix.** The log compares relations without those fields (`catalog/replay.rs`). The session compares all of them just before it commits, under its locks.

**Tests.** `a_coordinator_that_lacks_a_field_gives_the_same_verdict_as_one_that_has_it`, and `a_change_from_an_old_snapshot_does_not_undo_a_partitions_own_default`. No test in CI has two builds.

**Cost.** A change to a partition takes its table's guard as it commits. No format changes.

What is left: a coordinator that applied such a field on the earlier build still lacks it, until the relation is next replaced, and gives its sessions the old behaviour. A leader compares all the fields before it proposes a commit, so it answers 40001 to a session whose copy differs from its own. And only the later build accepts a COMMENT on a partition's own check. So attach no table, and write no such comment, while builds are mixed.
