"""No file of a temporary table may be archived: not a partition's, a clone's, or one of an open transaction, and not by a base."""

import tempfile
import time
from pathlib import Path

import rig

ROWS = "SELECT id, md5(id::text) FROM generate_series(1, 40000) AS id"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=2, segments_per_host=1) as cluster:

    def archived_files():
        return sum("#" not in path.name for path in Path(folder).glob("a/files/*/*"))

    db = cluster.connect()
    db.execute("CREATE TEMP TABLE parts (id int, memo text) PARTITION BY RANGE (id) (START (1) END (40001) EVERY (20000))")
    db.execute(f"INSERT INTO parts {ROWS}")
    db.execute("CREATE TEMP TABLE twin CLONE parts")
    # An open transaction's files are sent in order, so the lasting table's come last.
    db.execute(f"BEGIN; CREATE TEMP TABLE scratch AS {ROWS}; CREATE TABLE payment AS {ROWS}")
    while archived_files() < 2:
        time.sleep(0.5)
    db.execute("COMMIT")
    cluster.command("backup", "--full").check_returncode()
    files = archived_files()
    cluster.command("restore", "--from", f"{folder}/a", "--table", "payment", "--as", "restored")
    rows = rig.attempt(db, "SELECT count(*) FROM restored")
rig.verdict((files, rows) != (2, [(40000,)]), f"the archive has {files} files, of which 2 are the lasting table's; restored, that gives {rows}")
