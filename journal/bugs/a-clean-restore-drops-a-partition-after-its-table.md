# `pg_restore --clean` dropped a partition after its table

- **Found by** a review of the fix for [a partition's comment on a key](a-dump-leaves-out-a-partitions-comment-on-a-key.md).
- **How it showed.** Without `--if-exists`, the restore failed with 42P01 for a partition whose name sorts before its table's.
- **Cause.** `pg_depend` did not say that a partition depends on its parent, so the dump had them in the order of their names.
- **Fix.** It says so, as PostgreSQL's does.
- **Test.** The reproduction of this name.
- **Cost.** None.
