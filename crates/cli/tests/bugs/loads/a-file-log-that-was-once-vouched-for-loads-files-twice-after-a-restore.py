"""A log is restored without its table, and a file that it has forgotten is loaded twice: if the user had set `storages` to '' before the moment of
the restore, or if the table was once restored to that same moment.

Promise: docs/loading.md: "After a restore of the log alone, so does every file that it lacks [give 55000], unless the table is empty."
Cause: `check_restored_log` in crates/session/src/session/restored_logs.rs takes restored empty `storages` for the user's word about this restore.
`lone_restore_of` in loaded_rows.rs tells restores apart only by their moments.
Control: a log with neither in its history is refused.
"""

import tempfile
from pathlib import Path

import rig

TABLES = ["control", "vouched", "again"]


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
        for table in TABLES:
            db.execute(f"CREATE TABLE {table} (day int)")
            load(table, 1)
        db.execute("UPDATE vouched_files SET storages = ''")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        cluster.command("backup").check_returncode()
        restore("again")
        restore("again_files")
        outcomes = {}
        for table in TABLES:
            assert load(table, 2) == "COPY 1"
            restore(f"{table}_files")
            outcomes[table] = load(table, 2)
        if outcomes["control"] != "55000":
            rig.undecided(f"the control fails: {outcomes}")
        rig.verdict("COPY 1" in outcomes.values(), f"a second load of the file gave {outcomes}")
