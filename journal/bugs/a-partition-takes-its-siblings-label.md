# A partition takes its sibling's label

- **Seen:** An independent review. The owner of one partition labelled it `his`, as its sibling was. A superuser's `TRUNCATE PARTITION his` then
  emptied hers, and left the rows that he meant to remove. No code ran.
- **Cause:** Of the partitions that answered to a word, by label or by name, the first was taken.
- **Fix:** If several answer, the statement gives `42P09`.
- **Test:** `rights::a_partitions_owner_cannot_draw_a_statement_that_is_meant_for_its_sibling`.
- **Cost:** Such a partition must be named by `FOR (value)` until one of the two is renamed.
