# Dump as inserts cannot restore a partitioned table with an identity

**How it showed.** A dump with `--inserts` was refused with 428C9.

**Cause.** A write that named a partition was held to its table's GENERATED ALWAYS.

**Fix.** It is not, as in PostgreSQL 15.

**Tests.** `crates/cli/tests/bugs/definitions/dump-as-inserts-cannot-restore-a-partitioned-table-with-an-identity.py`.

**Cost.** None.
