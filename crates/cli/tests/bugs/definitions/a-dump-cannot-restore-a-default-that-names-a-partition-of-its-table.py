"""A partitioned table has a default that names one of its partitions. The restore fails with 0A000, and the partition is missing.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Control: the same table with a default that names another.
"""

import _dump
import rig

TABLE = """CREATE TABLE other (id int); CREATE TABLE sales (id int, source text) PARTITION BY RANGE (id);
    CREATE TABLE sales_1 PARTITION OF sales DEFAULT; ALTER TABLE sales ALTER source SET DEFAULT '{0}'::regclass::text; INSERT INTO sales VALUES (1)"""

with _dump.restored(TABLE.format("other")) as (_, _, errors):
    if errors:
        rig.undecided(f"the control gave {errors}")
_dump.compare(TABLE.format("sales_1"), "SELECT id FROM sales")
