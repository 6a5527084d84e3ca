"""A load names a partition, and its FILE_LOG's entries are from before cluster version 4. The partition or its table is truncated and gets another row.
The file is then skipped without an error, though its rows are gone.

Such entries are staged here by clearing their `storages`.

Promise: docs/loading.md: such an entry "gives `55000` if the table is empty, or has been truncated or lost any partition since".
Cause: `Partitioning::subtree` in crates/model/src/catalog/partitions/mod.rs leaves out `lost_rows_at`, so a load must take it from the root.
Control: the load names the table.
"""

import tempfile
from pathlib import Path

import rig

CREATE = "CREATE TABLE scan (day int) PARTITION BY RANGE (day); CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (0) TO (10)"
WAYS = [("scan_0", "TRUNCATE scan_0"), ("scan_0", "TRUNCATE scan")]


def outcome(target, change):
    load = f"COPY {target} FROM '1.csv' (FORMAT csv, FILE_LOG scan_files)"
    db.execute(f"DROP TABLE IF EXISTS scan, scan_files; {CREATE}")
    db.execute(load)
    db.execute(f"UPDATE scan_files SET storages = NULL; {change}; INSERT INTO scan VALUES (5)")
    return rig.attempt(db, load)


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    Path(folder, "1.csv").write_text("1\n")
    if (control := outcome("scan", "TRUNCATE scan_0")) != "55000":
        rig.undecided(f"the control gave {control}")
    seen = [outcome(*way) for way in WAYS]
    rig.verdict("COPY 0" in seen, f"the loads gave {seen}")
