"""A table is restored while an open transaction adds a check to its column's domain. Both succeed, and the rows break the check.

Promise: a table comes back only if its domains are no stricter now.
Cause: the restore took no lock on the domain, and ALTER DOMAIN checks only the tables that it can see.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor

import rig

with tempfile.TemporaryDirectory() as archive, rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
    db, watcher = cluster.connect(), cluster.connect()
    db.execute("CREATE DOMAIN small AS int; CREATE TABLE t (n small); INSERT INTO t VALUES (500)")
    if cluster.command("backup").returncode:
        rig.undecided("there is no backup")
    db.execute("BEGIN; DELETE FROM t; ALTER DOMAIN small ADD CHECK (VALUE < 100)")
    with ThreadPoolExecutor() as pool:
        restore = pool.submit(cluster.command, "restore", "--from", archive, "--table", "t", "--as", "back")
        rig.processes.wait_for(lambda: restore.done() or watcher.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 120)
        db.execute("COMMIT")
    got = rig.attempt(db, "TABLE back")
    rig.verdict(got != "42P01", f"the table gives {got}, and the restore said {restore.result().stderr!r}")
