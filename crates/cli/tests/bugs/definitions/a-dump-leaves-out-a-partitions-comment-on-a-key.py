"""`pg_dump` leaves out a partition's comment on a key of its table.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: `pg_dump` finds keys by their indexes, and the catalogs show none for a partition.
"""

from _dump import compare

compare(
    """CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE sales_low PARTITION OF sales FOR VALUES FROM (0) TO (10);
    COMMENT ON CONSTRAINT sales_low_pkey ON sales_low IS 'checked'""",
    "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'sales_low_pkey'",
)
