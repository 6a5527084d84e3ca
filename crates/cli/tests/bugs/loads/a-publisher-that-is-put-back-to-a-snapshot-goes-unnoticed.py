"""A publisher's disk is put back to a snapshot, and its log grows past the subscription's position before that connects again.

The subscription must stop. It went on instead, with a row that the publisher no longer has.
"""

import subprocess

import psycopg
import rig
from harness.postgres import server

STATE = "SELECT state FROM pg_stat_subscription"

with server("wal_level=logical") as source, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    here = cluster.connect()

    def there(sql):
        with psycopg.connect(source.dsn, autocommit=True) as connection:
            connection.execute(sql)

    def has(value):
        return rig.attempt(here, f"SELECT 1 FROM t WHERE n = {value}") == [(1,)]

    def while_down(command):
        source.crash()
        subprocess.run(command, shell=True, cwd=source.folder, check=True)
        source.start()

    here.execute("CREATE TABLE t (n int)")
    there("CREATE TABLE t (n int); CREATE PUBLICATION p FOR ALL TABLES; CREATE PUBLICATION q")
    here.execute(f"CREATE SUBSCRIPTION s CONNECTION '{source.dsn}' PUBLICATION p, q WITH (copy_data = false)")
    while_down("cp -a data earlier")
    there("INSERT INTO t VALUES (-1)")
    if not rig.processes.wait_for(lambda: has(-1), 60):
        rig.undecided("the first row did not arrive")
    here.execute("ALTER SUBSCRIPTION s DISABLE")
    while_down("rm -r data && mv earlier data")
    there("INSERT INTO t SELECT generate_series(1, 10000)")
    here.execute("ALTER SUBSCRIPTION s ENABLE")
    if not rig.processes.wait_for(lambda: has(10000) or rig.attempt(here, STATE) == [("stopped",)], 60):
        rig.undecided("the subscription neither stopped nor went on")
    # Nor does a change of its publications get it past the check.
    here.execute("ALTER SUBSCRIPTION s DROP PUBLICATION q WITH (refresh = false)")
    rig.processes.wait_for(lambda: has(10000), 5)
    rig.verdict(has(10000), f"it is {rig.attempt(here, STATE)}, and has the row that the publisher lost: {has(-1)}")
