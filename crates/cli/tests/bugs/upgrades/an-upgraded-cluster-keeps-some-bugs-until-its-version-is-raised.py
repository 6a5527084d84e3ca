"""On a data folder of 220bd883: a restored partitioned table with a serial column was empty, ON CONFLICT skipped a row for one
that had been deleted, and a rollback did not undo ALTER SEQUENCE.
Cause: their fixes need forms of version 3, and the cluster was served at version 2. Now it is migrated before it starts.
"""

import subprocess
from pathlib import Path

import _dump
import rig

PARTITIONED = """
    CREATE TABLE scan (id bigserial, day date) PARTITION BY RANGE (day);
    CREATE TABLE scan_jan PARTITION OF scan FOR VALUES FROM ('2025-01-01') TO ('2025-02-01');
    INSERT INTO scan (day) SELECT '2025-01-10' FROM generate_series(1, 100)
"""


class Migrated(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/220bd883/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        self.command("raise-version").check_returncode()
        super().up()


def loses_restored_rows(cluster, dump):
    _dump.program("psql", "-X", "-q", cluster.dsn, input=dump)
    return cluster.connect().execute("SELECT count(*) FROM scan").fetchall() != [(100,)]


def skips_a_row(cluster):
    db, other = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE claims (id int PRIMARY KEY); INSERT INTO claims VALUES (1)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM claims")
    other.execute("DELETE FROM claims")
    outcomes = [rig.attempt(db, sql) for sql in ("INSERT INTO claims VALUES (1) ON CONFLICT DO NOTHING", "COMMIT")]
    return outcomes == ["INSERT 0 0", "COMMIT"]


def keeps_an_undone_count(cluster):
    db = cluster.connect()
    db.execute("CREATE SEQUENCE tickets; SELECT nextval('tickets')")
    db.execute("BEGIN; ALTER SEQUENCE tickets INCREMENT 100; SELECT nextval('tickets'); ROLLBACK")
    return db.execute("SELECT nextval('tickets')").fetchall() != [(2,)]


def bugs_of(cluster, dump):
    found = {
        "a restored table is empty": loses_restored_rows(cluster, dump),
        "ON CONFLICT trusts a deleted row": skips_a_row(cluster),
        "ALTER SEQUENCE outlasts its rollback": keeps_an_undone_count(cluster),
    }
    return [bug for bug, shows in found.items() if shows]


with rig.Cluster(hosts=3, segments_per_host=1) as new:
    new.connect().execute(PARTITIONED)
    dump = _dump.program("pg_dump", new.dsn, check=True).stdout
    new.connect().execute("DROP TABLE scan")
    if bugs := bugs_of(new, dump):
        rig.undecided(f"a new cluster has them too: {bugs}")

with Migrated() as cluster:
    bugs = bugs_of(cluster, dump)
    rig.verdict(bugs, f"at version {cluster.status()['version']}: {bugs}")
