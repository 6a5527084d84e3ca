"""A FILE_LOG is copied, and the copy is put in its place after another load. That load's file is loaded twice.
A clone that has been emptied gives 55000 for ever, though the user does as the hint says.

Promise: each file is loaded exactly once, or the load gives 55000 with a way on.
Cause: only a restore or a clone of the past marked a log, and vouching for it needed an entry.
Control: the log is renamed and renamed back.
"""

import tempfile
from pathlib import Path

import rig

LOAD = "COPY scan FROM '{}.csv' (FORMAT csv, FILE_LOG scan_files)"
VOUCH = "UPDATE scan_files SET storages = ''"
CLONE = "CREATE TABLE kept CLONE scan_files"
SELECT = "CREATE TABLE kept AS TABLE scan_files"
SWAP = "DROP TABLE scan_files; ALTER TABLE kept RENAME TO scan_files"
WAYS = [
    (CLONE, SWAP),
    (f"{VOUCH}; {CLONE}", SWAP),
    (CLONE, f"DELETE FROM kept; {SWAP}"),
    (SELECT, SWAP),
    (SELECT, "TRUNCATE scan_files; INSERT INTO scan_files TABLE kept"),
]


def outcomes(keep, put_back):
    db.execute("DROP TABLE IF EXISTS scan, scan_files, kept; CREATE TABLE scan (day int)")
    db.execute(LOAD.format(1))
    db.execute(keep)
    db.execute(LOAD.format(2))
    db.execute(put_back)
    refused = [rig.attempt(db, LOAD.format(2)) for _ in range(2)]
    db.execute(VOUCH)
    return refused + [rig.attempt(db, LOAD.format(day)) for day in (3, "[34]")]


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for day in range(1, 5):
        Path(folder, f"{day}.csv").write_text(f"{day}\n")
    db = cluster.connect()
    control = outcomes("SELECT", "ALTER TABLE scan_files RENAME TO kept; ALTER TABLE kept RENAME TO scan_files")
    if control != ["COPY 0", "COPY 0", "COPY 1", "COPY 1"]:
        rig.undecided(f"the control gave {control}")
    wrong = [(way, seen) for way in WAYS if (seen := outcomes(*way)) != ["55000", "55000", "COPY 1", "COPY 1"]]
    rig.verdict(wrong, wrong or "each copy was refused until it was vouched for")
