# A branch's owner sets the template of the whole table

- **Seen:** An independent review. The owner of one branch ran `SET SUBPARTITION TEMPLATE` on it, and the table's owner's next partition
  had her subpartitions. No code ran.
- **Cause:** A level has one template, which is kept in the table, but only the named branch's owner was checked.
- **Fix:** The table's owner is checked too.
- **Test:** `rights::only_a_tables_owner_sets_its_templates`.
- **Cost:** None.
