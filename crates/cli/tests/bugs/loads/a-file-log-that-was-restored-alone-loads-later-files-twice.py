"""A log is restored without its table. A load of only those files that it has forgotten doubles their rows.

Promise: docs/loading.md: "no file is doubled or missed".
Cause: crates/session/src/session/file_log.rs compared the restores of table and log only for the entries of listed files.
Control: after the step that the refusal's hint gives, new files load.
"""

import tempfile
from pathlib import Path

import rig


def load(table, day):
    return rig.attempt(db, f"COPY {table} FROM '{day}.csv' (FORMAT csv, FILE_LOG {table}_files)")


with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    loads.mkdir()
    for day in range(1, 5):
        (loads / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        steps = {"sale": "UPDATE sale_files SET storages = ''", "scan": "DROP TABLE scan_files"}
        for table in steps:
            db.execute(f"CREATE TABLE {table} (day int)")
            load(table, 1)
        db.execute("DELETE FROM scan_files")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        assert [load(table, 2) for table in steps] == ["COPY 1"] * 2
        cluster.command("backup").check_returncode()
        outcomes = []
        for table, step in steps.items():
            db.execute(f"DROP TABLE {table}_files")
            cluster.command("restore", "--from", archive, "--at", moment, "--table", f"public.{table}_files").check_returncode()
            outcomes.append(load(table, 2))
            db.execute(step)
            outcomes += [load(table, 3), load(table, 4)]
        rig.verdict(outcomes != ["55000", "COPY 1", "COPY 1"] * 2, outcomes)
