"""A table moves to another schema, and a view takes its old name. If the log's entries have no storages, the same COPY then loads every file again.

The docs prescribe `SET storages = ''` after a restore from a dump, and entries from before cluster version 4 have none either.

Promise: each file is loaded exactly once, or the load gives 55000.
Cause: `exists` in `claim_of` (session/file_log.rs) takes any relation of the logged name for the logged table, even a view. So the log is no orphan, and a new one is made.
Control: no view takes the name.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM 'scans.csv' (FORMAT csv, FILE_LOG 'log_{}')"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "scans.csv").write_text("1\n2\n")
    db, rows = cluster.connect(), {}
    for case in ("plain", "viewed"):
        old, new = f"old_{case}", f"new_{case}"
        db.execute(f"CREATE SCHEMA {old}; CREATE SCHEMA {new}; SET search_path = {old}; CREATE TABLE scan (id int)")
        db.execute(LOAD.format(case))
        db.execute(f"UPDATE log_{case} SET storages = ''; ALTER TABLE scan SET SCHEMA {new}; SET search_path = {new}")
        if case == "viewed":
            db.execute(f"CREATE VIEW {old}.scan AS TABLE {new}.scan")
        rig.attempt(db, LOAD.format(case))
        (rows[case],) = db.execute("SELECT count(*) FROM scan").fetchone()
    if rows["plain"] != 2:
        rig.undecided("the control fails")
    rig.verdict(rows["viewed"] != 2, f"rows from a file of two: {rows}")
