"""The disks of a destroyed segment have no room for its files. `rollback` drops every table, and only then fails for that. It cannot be cancelled.

Promise: docs/backup.md: a rollback "checks before it drops". An operator's command destroys nothing until what replaces it is whole.
Cause: the lost segments fetch their files last, and nothing asked whether they fit.
Control: once there is room, the rollback brings every row back.
"""

import os
import shutil
import tempfile

import _sites
import rig
from _disks import small_disks

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1) as cluster,
    small_disks(cluster, 500) as disks,
):
    db = cluster.connect()
    db.execute("CREATE TABLE rate AS SELECT 7 AS cents DISTRIBUTED REPLICATED")
    db.execute("CREATE TABLE reading AS SELECT id, random() a, random() b, random() c, random() d FROM generate_series(1, 5000000) id DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
    _sites.destroy_segment(cluster)
    filler = cluster.dir / cluster.processes(segment=1)[0]["host"] / "filler"
    with filler.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - (60 << 20))
    done = cluster.command("rollback", "--accept-loss")
    rate = rig.attempt(cluster.connect(), "TABLE rate")
    if rate == [(7,)]:
        filler.unlink()
        cluster.command("rollback", "--accept-loss")
        if (control := rig.attempt(cluster.connect(), "SELECT count(*) FROM reading")) != [(5000000,)]:
            rig.undecided(f"the control gave {control}")
    rig.verdict(rate != [(7,)], f"a table that could be read gives {rate} after: {done.stderr}")
