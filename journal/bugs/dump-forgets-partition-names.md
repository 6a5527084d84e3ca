# A dump forgot partition names

- **Seen:** After a restore, `pg_partitions.partitionname` was empty, and `DROP PARTITION jan` failed if the table had been renamed.
- **Cause:** `pg_dump` makes each partition as a table, and then attaches it. Neither statement has a place for the name.
- **Fix:** The name is dumped as the security label `PARTITION jan`. That comes before the ATTACH, so the catalog keeps it among the table's comments until then.
- **Test:** The reproduction, and the round trips of `sql/dump.rs`.
- **Cost:** A new kind of subject for a comment. Below its cluster version the label is skipped, with a notice.
