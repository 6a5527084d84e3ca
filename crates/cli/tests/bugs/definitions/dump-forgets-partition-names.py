"""A dump forgets the names that Greenplum's syntax gives to partitions, so `DROP PARTITION jan` may fail after a restore.

It fails if the table has been renamed, and `pg_partitions.partitionname` is empty in any case.
Cause: pg_dump writes CREATE TABLE and ATTACH PARTITION, and neither carries `NamedPartition::label`.
"""

import _dump

_dump.compare(
    """CREATE TABLE draft (id int, day int) PARTITION BY RANGE (day) (PARTITION jan START (1) END (32), PARTITION feb START (32) END (60));
    ALTER TABLE draft_1_prt_jan RENAME TO scan_january;
    ALTER TABLE draft RENAME TO scan""",
    "SELECT partitionname FROM pg_partitions ORDER BY 1",
    "ALTER TABLE scan DROP PARTITION jan",
)
