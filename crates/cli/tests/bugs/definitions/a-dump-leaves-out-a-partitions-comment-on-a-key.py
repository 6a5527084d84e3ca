"""`pg_dump` leaves out a partition's comment on a key of its table.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: `pg_dump` finds keys by their indexes, and the catalogs showed none for a partition.
"""

from _dump import compare

compare(
    """CREATE TABLE sales (id int PRIMARY KEY, code text, UNIQUE NULLS NOT DISTINCT (code, id) DEFERRABLE) PARTITION BY RANGE (id);
    CREATE TABLE sales_low PARTITION OF sales FOR VALUES FROM (0) TO (10);
    CREATE TABLE staged (code text, id int PRIMARY KEY);
    COMMENT ON CONSTRAINT staged_pkey ON staged IS 'attached';
    ALTER TABLE sales ATTACH PARTITION staged FOR VALUES FROM (10) TO (20);
    CREATE TABLE rest PARTITION OF sales DEFAULT PARTITION BY LIST (id);
    ALTER TABLE sales CLUSTER ON sales_pkey;
    COMMENT ON CONSTRAINT sales_low_pkey ON sales_low IS 'checked';
    COMMENT ON CONSTRAINT staged_code_id_key ON staged IS 'second';
    COMMENT ON CONSTRAINT rest_pkey ON rest IS 'a branch'""",
    "SELECT conname::text, obj_description(oid, 'pg_constraint'), pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1",
)
