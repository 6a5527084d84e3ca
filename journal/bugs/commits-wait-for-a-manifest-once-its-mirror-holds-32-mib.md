# Commits wait for a manifest once its mirror holds 32 MiB

**Shows.** A manifest is on its way at 400 kbit/s, and each commit touches 3,650 partitions. The fifteenth waits, and its mirror is replaced. The 28th waits for the rest of the manifest. Nothing is lost.

**Cause.** A mirror [takes commits without its manifest](commits-wait-over-a-minute-for-a-large-manifest.md), but keeps them in memory until it can apply them.

**Fix.** A higher limit only moves the moment. So past 8 MiB the mirror [shelves](../rebuilding.md#a-mirror-without-its-manifest) those write sets in its page file, and reads them back as their commits come up.

**Test.** The reproduction, and `a_backlog_waits_on_the_disk_outlasts_a_checkpoint_and_a_restart_and_is_applied_whole`.
