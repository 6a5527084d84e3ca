# Alter table only changes the partitions too

**How it showed.** ALTER TABLE ONLY changed the partitions too.

**Cause.** ONLY was not read.

**Fix.** A default is set on the table alone, and what the partitions would have to follow is refused with 42P16.

**Tests.** `crates/cli/tests/bugs/definitions/alter-table-only-changes-the-partitions-too.py`, and the script `columns_of_partitions.sql`.

**Cost.** Format: the field `NamedPartition.own`, since version 3. Unset, it means the table's columns, as before.
