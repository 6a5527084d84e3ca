"""`pg_restore --clean` drops a partitioned table, and then fails to drop a partition whose name sorts before it. With
`--single-transaction`, nothing is restored. The dump also drops and adds a key on which the partition has a comment.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format".
Cause: `pg_depend` did not say that a partition depends on its table.
"""

import tempfile

import rig
from _dump import program

SHOWN = """SELECT indexname::text, obj_description(k.oid, 'pg_constraint'), (SELECT count(*) FROM sales)
    FROM pg_indexes JOIN pg_constraint k ON conindid = indexname::text::regclass ORDER BY 1"""

with tempfile.NamedTemporaryFile() as dump, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF sales FOR VALUES FROM (0) TO (10) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF low DEFAULT;
        COMMENT ON CONSTRAINT first_pkey ON first IS 'checked';
        INSERT INTO sales VALUES (1)""")
    program("pg_dump", "--format=custom", "--file", dump.name, cluster.dsn).check_returncode()
    db.execute("INSERT INTO sales VALUES (2)")
    restore = program("pg_restore", "--clean", "--single-transaction", "--dbname", cluster.dsn, dump.name)
    found = rig.attempt(db, SHOWN)
    rig.verdict(restore.returncode or found != [("first_pkey", "checked", 1), ("sales_pkey", None, 1)], f"{restore.stderr} {found}")
