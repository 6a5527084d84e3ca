"""A partitioned table has come back by `restore --table`. Every COPY with FILE_LOG that names one of its partitions then gives 40001, for ever.

Promise: docs/loading.md: "after any failure ... run the same statement again", also once table and log "were restored with the same `--at`".
Cause: `mark_as_loaded` in crates/session/src/session/loaded_rows.rs put the partition's id in a `Repartition`, which takes only a root table's.
Control: the same load before the restore, and one that names the table after it.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY {0} FROM '{1}.csv' (FORMAT csv, FILE_LOG {0}_files)"

with tempfile.TemporaryDirectory() as folder:
    archive, loads = f"{folder}/archive", Path(folder, "loads")
    loads.mkdir()
    for day in 1, 2, 3:
        (loads / f"{day}.csv").write_text(f"{day}\n")
    with rig.Cluster("--archive", archive, "--load-folder", loads, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE scan (day int) PARTITION BY RANGE (day); CREATE TABLE scan_0 PARTITION OF scan FOR VALUES FROM (0) TO (10)")
        db.execute(LOAD.format("scan_0", 1))
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        cluster.command("backup").check_returncode()
        for table in "scan", "scan_0_files":
            db.execute(f"DROP TABLE {table}")
            cluster.command("restore", "--from", archive, "--at", moment, "--table", f"public.{table}").check_returncode()
        seen = [rig.attempt(db, LOAD.format("scan_0", "[12]")) for _ in range(2)]
        if (control := rig.attempt(db, LOAD.format("scan", 3))) != "COPY 1":
            rig.undecided(f"the control gave {control}")
        seen.append(rig.attempt(db, LOAD.format("scan_0", "[12]")))
        rig.verdict(seen != ["COPY 1", "COPY 0", "COPY 0"], f"the loads of the partition gave {seen}")
