"""A publication is widened while a transaction is open, and the subscription then connects again, before its slot has been confirmed.

PostgreSQL may not send that transaction a second time, which looks as if its disk had been put back. The subscription must go on, by itself or by its hint.
"""

import re
import tempfile

import psycopg
import rig
from harness.postgres import server

ROWS = "TABLE t ORDER BY 1"

with (
    server("wal_level=logical") as source,
    tempfile.TemporaryDirectory() as archive,
    rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster,
):
    here, there, slow = cluster.connect(), psycopg.connect(source.dsn, autocommit=True), psycopg.connect(source.dsn)

    def comes_to_have(value, seconds=60):
        return rig.processes.wait_for(lambda: (value,) in rig.attempt(here, ROWS), seconds)

    here.execute("CREATE TABLE t (n int)")
    there.execute("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t WHERE (n > 0)")
    here.execute(f"CREATE SUBSCRIPTION s CONNECTION '{source.dsn}' PUBLICATION p WITH (copy_data = false)")
    slow.execute("INSERT INTO t VALUES (-1)")
    there.execute("ALTER PUBLICATION p SET TABLE t")
    there.execute("INSERT INTO t VALUES (2)")
    slow.commit()
    if not comes_to_have(2):
        rig.undecided("the first row did not arrive")
    here.execute("ALTER SUBSCRIPTION s DISABLE")
    before = rig.attempt(here, ROWS)
    there.execute("INSERT INTO t VALUES (3)")
    here.execute("ALTER SUBSCRIPTION s ENABLE")

    def follow_hint():
        hint = re.search(r"ALTER SUBSCRIPTION s SKIP \(.*?\)", str(rig.attempt(here, "TABLE pg_stat_subscription")).replace("\\", ""))
        return hint and rig.attempt(here, hint[0]) == "ALTER SUBSCRIPTION"

    was_hinted = rig.processes.wait_for(lambda: (3,) in rig.attempt(here, ROWS) or follow_hint() and "by its hint", 60)
    comes_to_have(3)
    after = rig.attempt(here, ROWS)
    rig.verdict(after != [*before, (3,)], f"it had {before}, and then {after} ({was_hinted})")
