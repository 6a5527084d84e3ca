# Partition with an inclusive end cannot be restored

**How it showed.** The partition was not attached again, or its rows were refused.

**Cause.** The bound lies just past a value, where the column's length or precision allows none.

**Fix.** The catalogs show the least value of the column that is not below the bound, which admits the same rows. Stored bounds are as they were, so older tables are mended too.

**Tests.** `crates/cli/tests/bugs/definitions/partition-with-an-inclusive-end-cannot-be-restored.py`, and `each_form_of_dump_restores_the_definitions_that_postgresql_has_no_words_for`.

**Cost.** `pg_partitions` shows `202504` for an inclusive end of `202503`.
