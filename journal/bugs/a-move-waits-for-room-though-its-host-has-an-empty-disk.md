# A move waited for room beside an empty disk

**How it showed.** `rebalance` said "yet to begin" for ever, and `status` did not list the disk. An independent test found it.

**Cause.** The leader learned of disks only from the copies on them.

**Fix.** A host names its vacant disks whenever it asks for its assignment, which is every 5 s.

**Test.** `crates/cli/tests/bugs/disks/a-move-waits-for-room-though-its-host-has-an-empty-disk.py`. **Cost.** A skippable field.
