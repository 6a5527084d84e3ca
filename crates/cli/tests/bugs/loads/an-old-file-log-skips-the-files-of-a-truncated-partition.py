"""A FILE_LOG load silently skips a file whose partition was truncated, if its entry is from before cluster version 4.

Such an entry is staged here by clearing its `storages`.

Promise: docs/loading.md: "no file is doubled or missed". That page admits the fault.
Cause: `TableContents::doubt` in crates/session/src/session/loaded_rows.rs cannot tell where the file's rows went.
Control: with its `storages`, the entry gives 55000.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '*.csv' (FORMAT csv, FILE_LOG scan_files)"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE scan (id int, day int) PARTITION BY LIST (day)")
    for day in (1, 2):
        db.execute(f"CREATE TABLE scan_{day} PARTITION OF scan FOR VALUES IN ({day})")
        Path(folder, f"{day}.csv").write_text(f"5,{day}\n")
    db.execute(LOAD)
    db.execute("TRUNCATE scan_1")
    if rig.attempt(db, LOAD) != "55000":
        rig.undecided("the control fails")
    db.execute("UPDATE scan_files SET storages = NULL")
    outcome = rig.attempt(db, LOAD)
    rig.verdict(outcome == "COPY 0", f"the load gave {outcome}")
