"""A table and its log are restored together, and a file is loaded. The log alone is restored to the same moment, and the table is attached
to another and detached again. That file is then loaded twice.

Promise: docs/loading.md: after a restore of the log alone, "every file that it lacks gives `55000`".
Cause: `loads_after_restores` is a field of the table's `Partitioning`, which ATTACH left behind, while the partition kept its `splits`.
Control: a table that stays by itself.
"""

import tempfile
from pathlib import Path

import rig

TABLES = ["control", "moved"]


def load(table, day):
    return rig.attempt(db, f"COPY {table} FROM '{day}.csv' (FORMAT csv, FILE_LOG {table}_files)")


def restore(table):
    db.execute(f"DROP TABLE {table}")
    cluster.command("restore", "--from", archive, "--at", moment, "--table", f"public.{table}").check_returncode()


with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    loads.mkdir()
    for day in 1, 2:
        (loads / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE whole (day int) PARTITION BY RANGE (day)")
        for table in TABLES:
            db.execute(f"CREATE TABLE {table} (day int)")
            load(table, 1)
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        cluster.command("backup").check_returncode()
        for table in TABLES:
            restore(table)
            restore(f"{table}_files")
            assert load(table, 2) == "COPY 1"
            restore(f"{table}_files")
        db.execute("ALTER TABLE whole ATTACH PARTITION moved DEFAULT; ALTER TABLE whole DETACH PARTITION moved")
        control, seen = (load(table, 2) for table in TABLES)
        if control != "55000":
            rig.undecided(f"the control gave {control}")
        rig.verdict(seen == "COPY 1", f"a second load of the file gave {seen}")
