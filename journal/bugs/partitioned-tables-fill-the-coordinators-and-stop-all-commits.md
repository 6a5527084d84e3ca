# Partitioned tables filled the coordinators

**Seen.** The 39th empty table with ten years of daily partitions stopped all commits.

**Cause.** A new table's partitions are named before they join its tree, so each found no sibling and got its own copy of the columns. Nothing bounded the catalog's memory.

**Fix.** They share one copy. The catalog may take a quarter of a coordinator's memory, as estimated from its encoding: its bytes, and 48 more for each struct, variant and list. Sixty such tables now peak at about 300 MiB. The limits are checked by the leader before it proposes, and not when the record is applied, so that two builds never apply one log differently.

**Tests.** The reproduction; `a_catalog_that_is_full_of_wide_tables_with_daily_partitions_outlasts_a_restart`.

**Cost.** A commit with DDL measures the catalog twice, not once. One that only advances a committed sequence no longer measures it.
