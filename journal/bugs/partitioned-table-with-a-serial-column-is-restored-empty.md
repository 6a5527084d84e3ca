# Partitioned table with a serial column is restored empty

**How it showed.** Every ATTACH of the restore was refused, and the table came back empty.

**Cause.** A dump gives a partition its default before its table has one, and a partition could have none of its own.

**Fix.** A partition now keeps how its columns differ from its table's: their order, defaults and NOT NULLs (`OwnColumns`).

**Tests.** `crates/cli/tests/bugs/definitions/partitioned-table-with-a-serial-column-is-restored-empty.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** Format: the field `NamedPartition.own`, since version 3. Unset, it means the table's columns, as before.
