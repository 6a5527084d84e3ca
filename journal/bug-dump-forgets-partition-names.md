# Dump forgets partition names

**How it showed.** After a restore, `pg_partitions.partitionname` is empty. `DROP PARTITION jan` finds the partition only while it and its table keep the names that they were given.

**Cause.** `pg_dump` makes each partition as a table, and then attaches it. Neither statement has a place for the name.

**Not fixed.** A security label comes before the ATTACH, when the table has nowhere to keep a partition's name. No rows are lost.

**Tests.** `crates/cli/tests/bugs/promise/dump-forgets-partition-names.py`.
