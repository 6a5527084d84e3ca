"""A table is dropped and made again, and gets a row. A file whose FILE_LOG entry is from before cluster version 4 is then skipped, though its rows are gone.

Such an entry is staged here by clearing its `storages`.

Promise: docs/loading.md: "no file is doubled or missed".
Cause: the entry has only the table's name, and the catalog does not say when a table was made.
Control: an entry with storages gives 55000.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '1.csv' (FORMAT csv, FILE_LOG scan_files)"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    Path(folder, "1.csv").write_text("1\n")
    db.execute("CREATE TABLE scan (day int)")
    db.execute(LOAD)
    db.execute("DROP TABLE scan; CREATE TABLE scan (day int); INSERT INTO scan VALUES (5)")
    if (control := rig.attempt(db, LOAD)) != "55000":
        rig.undecided(f"the control gave {control}")
    db.execute("UPDATE scan_files SET storages = NULL")
    seen = rig.attempt(db, LOAD)
    rig.verdict(seen == "COPY 0", f"the load gave {seen}")
