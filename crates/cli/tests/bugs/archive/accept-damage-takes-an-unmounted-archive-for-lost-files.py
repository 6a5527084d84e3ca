"""One data file is missing from the archive, so the operator rolls back with --accept-damage. The archive's folder is away for a moment, as a share that is remounted.
Every sound file that was due meanwhile is restored as zeros. Run again, the rollback keeps those and succeeds, and tables with no damage in the archive give XX001.

Promise: with --accept-damage "all other tables are whole" (docs/backup.md), and a command destroys nothing until what replaces it is whole.
Cause: `Downloader::copy_part` (segment) takes any object that is not found for a lost one, and `read_remains` (archive/src/data_files.rs) gives zeros.
`advance_restore` asks whether the archive is still there only after a step has failed, and this step does not fail.
Control: with CONTROL set, the folder stays.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import _sites
import rig

TABLES = [f"payment_{number}" for number in range(30)]

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
    archive = Path(folder, "a")
    db = cluster.connect()
    db.execute("CREATE TABLE scan AS SELECT id, md5(id::text) FROM generate_series(1, 30000) AS id DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
    max(archive.glob("files/1/*")).unlink()
    for table in TABLES:
        db.execute(f"CREATE TABLE {table} AS SELECT * FROM scan DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
    cluster.heal()
    _sites.destroy_segment(cluster)

    def roll_back():
        """Waits out the refusals of a cluster that has not yet seen what is lost."""
        while "Restor" not in (done := cluster.command("rollback", "--accept-loss", "--accept-damage")).stdout:
            time.sleep(0.5)
        return done

    def has_begun_fetching():
        return "restored as it is" in cluster.logs()

    with ThreadPoolExecutor() as pool:
        first = pool.submit(roll_back)
        if not rig.processes.wait_for(has_begun_fetching, 120, every=0.001):
            rig.undecided("the lost segment fetched nothing")
        if "CONTROL" not in os.environ:
            away = archive.rename(f"{folder}/away")
            first.result()
            away.rename(archive)
    done = roll_back() if first.result().returncode else first.result()
    db = cluster.connect()
    spoiled = {table: rows for table in TABLES if (rows := rig.attempt(db, f"SELECT count(DISTINCT md5) FROM {table}")) != [(30000,)]}
rig.verdict(spoiled, f"the rollback ended with {done.returncode}, and {len(spoiled)} of {len(TABLES)} sound tables give {set(map(str, spoiled.values()))}")
