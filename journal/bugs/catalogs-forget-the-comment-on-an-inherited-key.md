# A partition had no comment on a key that it inherits

- **Seen:** By an independent review. ATTACH lost the comment on a primary or unique key, and COMMENT ON that key gave 42704.
- **Cause:** The key belongs to the table alone, so the comment had no subject.
- **Fix:** From cluster version 4, the subject is the partition with the id of its table's key. So the comment is hidden when the key goes, as one on a column is.
  The key's name and oid in the partition are derived. [A stored copy](catalogs-forget-the-comment-on-an-inherited-check.md), as a check has, would have had to follow its original through every change.
- **Left:** A key with a name of its own takes the default name at ATTACH. `pg_dump` finds keys by their indexes, which a partition lacks, so a dump leaves the comment out.
- **Test:** `regressions/catalogs-forget-the-comment-on-an-inherited-key.sql`.
