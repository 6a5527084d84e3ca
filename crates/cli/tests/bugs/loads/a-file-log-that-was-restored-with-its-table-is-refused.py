"""A table and its logs are restored with the same `--at`, and one file is loaded. A load through the table's second log then gives 55000
"were not restored or cloned to the same moment". So does loading that file again after deleting its rows and its entry.
And a REPEATABLE READ transaction that was open during the first load gets 40001 for an INSERT.

Promise: docs/loading.md: 55000 "unless both were restored with the same `--at`", and "To load a file again, delete its row".
Cause: `lone_restore_of` in crates/session/src/session/loaded_rows.rs counted a shared restore as lone once any log had loaded the table.
Control: the first load after the restore.
"""

import tempfile
from pathlib import Path

import rig


def load(day, log):
    return rig.attempt(db, f"COPY scan FROM '{day}.csv' (FORMAT csv, FILE_LOG {log})")


with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    loads.mkdir()
    for day in range(1, 5):
        (loads / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE scan (day int)")
        load(1, "north_files")
        load(2, "south_files")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        cluster.command("backup").check_returncode()
        for table in "scan", "north_files", "south_files":
            db.execute(f"DROP TABLE {table}")
            cluster.command("restore", "--from", archive, "--at", moment, "--table", f"public.{table}").check_returncode()
        writer = cluster.connect()
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM pg_class LIMIT 1")
        if (control := load(3, "north_files")) != "COPY 1":
            rig.undecided(f"the control gave {control}")
        written = rig.attempt(writer, "INSERT INTO scan VALUES (9)")
        writer.execute("COMMIT")
        db.execute("DELETE FROM scan WHERE day = 3; DELETE FROM north_files WHERE filename = '3.csv'")
        seen = [load(4, "south_files"), load(3, "north_files")]
        rig.verdict([*seen, written] != ["COPY 1", "COPY 1", "INSERT 0 1"], f"the second log and the file that is loaded again gave {seen}, and the INSERT {written}")
