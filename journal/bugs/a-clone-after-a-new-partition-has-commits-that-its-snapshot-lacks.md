# A clone after a new partition has commits that its snapshot lacks

- **Found by** an independent test of the core.
- **How it showed.** Under REPEATABLE READ, a clone that followed CREATE TABLE ... PARTITION OF or ATTACH had later commits, even of a table that was only referred to. Release 0.3.0 cloned the snapshot.
- **Cause.** The fix for clones that break a new constraint marked every table that a check had scanned.
- **Fix.** Only the partitioned table's own rows are marked, and only if they differ from the snapshot's. A clone's foreign keys are checked again in any case.
- **Test.** The reproduction of this name.
- **Cost.** Under REPEATABLE READ, such a statement also counts the rows that it checks.
