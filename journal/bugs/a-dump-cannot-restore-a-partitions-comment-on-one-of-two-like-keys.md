# A dump could not restore a partition's comment on one of two like keys

- **Found by** an independent test of the fix for [a partition's comment on a key](a-dump-leaves-out-a-partitions-comment-on-a-key.md), which caused it.
- **How it showed.** If a partitioned table had two keys on the same columns, the restore failed with 0A000, or put the comment on the other key.
- **Cause.** A partition's names for them (`_key`, `_key1`) go by the order in which the table got them. A restore made constraints first, in the order of their names.
- **Fix.** If a partition has a comment on a key, `pg_depend` puts each unique key of its table after the one before. Numbering them by name instead would have changed the names that partitions have today.
- **Test.** The reproduction of this name.
- **Cost.** Rows in `pg_depend` that PostgreSQL lacks, only for such tables.
