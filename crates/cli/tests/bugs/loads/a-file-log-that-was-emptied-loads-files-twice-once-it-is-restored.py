"""A table and its FILE_LOG are restored together. The log is truncated or dropped by mistake, and a new file is loaded.
The log alone is then restored to the same moment. That file is loaded twice, without an error.

Promise: docs/loading.md: after a restore of the log alone, "every file that it lacks gives `55000`".
Cause: `mark_as_loaded` in crates/session/src/session/loaded_rows.rs records nothing for a log whose storage is newer than the restore,
and `was_loaded_by_another_copy` heeds only loads by the same original storage. So the two still seem to share their restore.
Control: the log's entries are deleted instead.
"""

import tempfile
from pathlib import Path

import rig

MISTAKES = {"control": "DELETE FROM", "truncated": "TRUNCATE", "dropped": "DROP TABLE"}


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
        for table in MISTAKES:
            db.execute(f"CREATE TABLE {table} (day int)")
            load(table, 1)
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        cluster.command("backup").check_returncode()
        seen = {}
        for table, mistake in MISTAKES.items():
            restore(table)
            restore(f"{table}_files")
            db.execute(f"{mistake} {table}_files")
            if (first := load(table, 2)) != "COPY 1":
                rig.undecided(f"the first load gave {first}")
            restore(f"{table}_files")
            seen[table] = load(table, 2)
        if seen["control"] != "55000":
            rig.undecided(f"the control gave {seen['control']}")
        rig.verdict("COPY 1" in seen.values(), f"the second loads of the file gave {seen}")
