# A table's owner runs a check as the owner of a partition

- **Seen:** An independent review. A superuser had made a partition of a role's table. She exchanged it with a table that had a check of
  hers, and altered a column's type. Her function ran as the superuser, and raised a hidden value. The victim had nothing more to do.
- **Cause:** A stored check is validated as the owner of what holds it. That was meant to lower a superuser's rights, but it also raised
  a lesser role's. And owning a table was enough to alter its partitions, whoever owned those.
- **Fix:** A check runs as its holder's owner only for a user who has that owner's rights, and otherwise as the user. As in PostgreSQL,
  altering columns or adding a check needs ownership of every partition. `EXCHANGE` and `ALTER PARTITION` need that of the one they name.
- **Test:** `rights::owning_a_part_of_a_partitioned_table_lends_no_rights_of_the_other_parts_owners`, and the matrix of statements and grants.
- **Cost:** Partitions that another role has made must be given to the table's owner before she alters its columns.
