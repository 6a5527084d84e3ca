# A temporary table and a spill erased all history

**How it showed.** A role without rights filled a temporary table and held a few cursors. Seconds later every moment gave 72000, for good. An independent test found it.

**Cause.** Each copy shed history whenever its disk had no room for loads, whatever had filled it. Any lasting write inside a wide margin did the same, and so did a chunk of history that could not be written.

**Fix.** History goes only for a lasting write that was refused, or for a rebuild, and only if a count by inode says that this makes the room. [The design](../room-counts-once-it-is-free.md).

**Test.** `crates/cli/tests/bugs/disks/a-temporary-table-and-a-spill-together-erase-all-history.py`. **Cost.** History now fills a disk down to the floor of loads, where temporary tables are refused and spills have only half of the reserve. `a-load-is-refused-though-another-copy-on-its-disk-has-history.py` tests that copies still ask each other.
