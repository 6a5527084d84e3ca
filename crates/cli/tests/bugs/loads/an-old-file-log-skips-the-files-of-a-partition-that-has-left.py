"""A FILE_LOG's entries from before cluster version 4 are trusted though their partition was dropped, detached or exchanged.

Such entries are staged here by clearing their `storages`.

Promise: docs/loading.md: "no file is doubled or missed".
Cause: the catalog kept no trace of a partition that had left.
Control: changes that keep every row stop no load.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '*.csv' (FORMAT csv, FILE_LOG scan_files)"
KEEPING = """ALTER TABLE scan SPLIT PARTITION FOR (1) AT (5); ALTER TABLE scan ALTER id TYPE bigint USING id + 0;
    CREATE TABLE scan_20 PARTITION OF scan FOR VALUES FROM (20) TO (30)"""
LOSING = [
    "DROP TABLE scan_0",
    "ALTER TABLE scan DETACH PARTITION scan_0",
    "CREATE TABLE spare (LIKE scan); ALTER TABLE scan EXCHANGE PARTITION FOR (1) WITH TABLE spare",
    "TRUNCATE scan; INSERT INTO scan VALUES (5, 1)",
]


def outcomes(change):
    db.execute("DROP TABLE IF EXISTS scan, scan_0, scan_files, spare; CREATE TABLE scan (id int, day int) PARTITION BY RANGE (day)")
    for day in 0, 10:
        db.execute(f"CREATE TABLE scan_{day} PARTITION OF scan FOR VALUES FROM ({day}) TO ({day + 10})")
    db.execute(LOAD)
    db.execute("UPDATE scan_files SET storages = NULL")
    db.execute(change)
    first = rig.attempt(db, LOAD)
    db.execute("UPDATE scan_files SET storages = ''")
    return first, rig.attempt(db, LOAD)


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for day in 1, 11:
        Path(folder, f"{day}.csv").write_text(f"5,{day}\n")
    if (control := outcomes(KEEPING)) != ("COPY 0", "COPY 0"):
        rig.undecided(f"the control gave {control}")
    seen = [outcomes(change) for change in LOSING]
    rig.verdict(seen != [("55000", "COPY 0")] * len(LOSING), f"the loads gave {seen}")
