# A partition has no comment on a check that it inherits (open)

- **Seen:** By an independent review. ATTACH loses the comment on a check that the partitioned table has too, and COMMENT ON that check gives 42704.
  A comment on a partition's own check was also missing after two EXCHANGEs, which was not traced.
- **Cause:** It seems that such a check belongs to the table alone, so the partition's comment has no subject.
- **Not done:** No fix has been tried.
- **Test:** `promise/catalogs-forget-the-comment-on-an-inherited-check.sql`, an expected failure.
