# Attach and split silently drop constraints

**How it showed.** ATTACH lost a NOT NULL on a range key and a check like its parent's, and SPLIT lost checks.

**Cause.** A partition had no NOT NULL of its own, checks were merged by condition alone, and SPLIT made a bare partition.

**Fix.** A partition now keeps how its columns differ from its table's: their order, defaults and NOT NULLs (`OwnColumns`). A check is merged only with one of the same name. Both halves of a SPLIT have what the whole had.

**Tests.** `crates/cli/tests/bugs/definitions/attach-and-split-silently-drop-constraints.py`, and the script `columns_of_partitions.sql`.

**Cost.** Format: the field `NamedPartition.own`, since version 3. Unset, it means the table's columns, as before.
