"""All the clocks are a day ahead for one commit, and are put right. `restore --at` a later moment then succeeds without the commits since.

Promise: docs/backup.md: `--at` gives one exact snapshot. What comes back by `restore` means what it meant, or is refused.
Cause: the dates of commits and of the archive's records never fall. The timeline notes the misdated stretch, but the search in
crates/archive/src/snapshot.rs goes by the dates alone.
Control: with CONTROL=1 no clock is ahead, and every row is restored.
"""

import os
import tempfile
import time

import _clocks
import rig

with tempfile.TemporaryDirectory() as folder:
    archive = f"{folder}/archive"
    with _clocks.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE payment AS SELECT 1 AS id")
        cluster.command("backup").check_returncode()
        cluster.set_all_clocks(0 if "CONTROL" in os.environ else 86400)
        db.execute("INSERT INTO payment VALUES (2)")
        cluster.set_all_clocks(0)
        db.execute("INSERT INTO payment VALUES (3)")
        # A coordinator's time may be a second off.
        time.sleep(1.5)
        (moment,) = db.execute("SELECT now()::text").fetchone()
        time.sleep(1.5)
        db.execute("DELETE FROM payment")
        cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1) as restored:
        done = restored.command("restore", "--from", archive, "--at", moment)
        if done.returncode:
            rig.verdict(False, f"the restore was refused: {done.stderr}")
        rows = restored.connect().execute("SELECT id FROM payment ORDER BY id").fetchall()
        rig.verdict(rows != [(1,), (2,), (3,)], f"the table had rows 1, 2 and 3 at {moment}, and a restore to then gives {rows}")
