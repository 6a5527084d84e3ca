"""`pg_restore --jobs=4` fails with 53200 on an idle cluster if four tables have rows with a `bytea` of 10 MB. It is a race.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format and with `--jobs`" (P30).
Cause: each COPY reserves six times its uncut text on the coordinator, and keeps that until it ends. One that finds no room
fails rather than waits (`Pieces::cut` in crates/session/src/copy_in.rs).
Control: with CONTROL=1 there is one job, and every row is restored.
"""

import os
import subprocess

import rig

TABLES, ROWS = [f"photo{number}" for number in range(4)], 6

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for table in TABLES:
        db.execute(f"CREATE TABLE {table} (id int, image bytea)")
        for row in range(ROWS):
            db.execute(f"INSERT INTO {table} VALUES ({row}, convert_to(repeat('a', 10000000), 'UTF8'))")
    dump = cluster.dir / "dump"
    subprocess.run(["pg_dump", "--format=custom", "--compress=1", "--file", dump, cluster.dsn], check=True)
    db.execute(f"DROP TABLE {', '.join(TABLES)}")
    jobs = 1 if "CONTROL" in os.environ else 4
    restore = subprocess.run(["pg_restore", f"--jobs={jobs}", "--dbname", cluster.dsn, dump], capture_output=True, text=True)
    counts = [rig.attempt(db, f"SELECT count(*) FROM {table}") for table in TABLES]
    rig.verdict(counts != [[(ROWS,)]] * len(TABLES), f"the tables have {counts} rows of {ROWS}: {restore.stderr[:200]}")
