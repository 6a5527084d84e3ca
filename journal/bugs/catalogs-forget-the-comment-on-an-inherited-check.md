# A partition had no comment on a check that it inherits

- **Seen:** By an independent review. ATTACH lost the comment on a check that the partitioned table has too, and COMMENT ON that check gave 42704.
  A comment on a partition's own check was also missing after two EXCHANGEs.
- **Cause:** An inherited check belongs to the table alone, so the partition's comment had no subject. And a comment names its check by the ids of the check and its relation.
  EXCHANGE changes the relation, DETACH and SPLIT give new ids, and none of them moved the comment.
- **Fix:** A partition with such a comment keeps a copy of the check, which is never evaluated, and is renamed, validated and dropped with the original (`crates/sql/src/define/partitions/checks.rs`).
  A check that a partition declares with the name and condition of an inherited one is such a copy too, as in PostgreSQL. DETACH, EXCHANGE, SPLIT and LIKE take the comments along.
  A table's check cannot be renamed to the name of a partition's own. An independent review found that the two then merged, and were dropped together (`scripts/renamed_check_of_a_partition.sql`).
- **What lost:** A comment that names the table's check would need no copy. But release 0.2 would refuse a commit that this build accepts, so it needs a new format version.
- **Tests:** `regressions/catalogs-forget-the-comment-on-an-inherited-check.sql` and `definitions/dump-keeps-the-comments-on-the-checks-of-partitions.py`.
- **Cost:** The first comment on an inherited check, and its removal, lock the partition as an ALTER does. The first also waits for updates of the table.
  A coordinator of release 0.2 takes a copy for the partition's own check, so it leaves that behind when it drops or renames the original.
  An independent review kept the fix even so: it takes a cluster of mixed builds, no row is lost, and the check that is left is listed and can be dropped.
- **Left:** For the sake of dumps, a copy is listed as local, and one that is NOT VALID can be dropped by itself. Listed as inherited, such a one had its comment restored before the check.
  [A comment on an inherited key](catalogs-forget-the-comment-on-an-inherited-key.md) came later. ALTER COLUMN TYPE keeps the comment on a copy, which PostgreSQL loses.
