# Attached table gains its parents defaults

**How it showed.** An attached table got its parent's defaults.

**Cause.** A partition had no defaults of its own.

**Fix.** A partition now keeps how its columns differ from its table's: their order, defaults and NOT NULLs (`OwnColumns`).

**Tests.** `crates/cli/tests/bugs/definitions/attached-table-gains-its-parents-defaults.py`, and the script `columns_of_partitions.sql`.

**Cost.** Format: the field `NamedPartition.own`, since version 3. Unset, it means the table's columns, as before.
