"""The leader's clock is ten minutes behind, and is outvoted. The archive then stops answering. Over a minute later `status` and `gp_stat_archive` give a lag of 0 s
and no error, so the alert that the manual asks for never fires. With the clock ahead, they give ten minutes for an archive that keeps up.

Promise: docs/backup.md: `lag_seconds` is "The age of the oldest commit that is not archived. Alert above 60."
Cause: commits are dated by `ClusterClock`, but `ArchiveStatus::of` and `limit_hold` in crates/coordinator/src/archiving.rs, `fits_hold` in ddl_pacing.rs, and
crates/session/src/system_views/cluster.rs subtract those dates from their own host's clock.
Control: with CONTROL=1 no clock is set.
"""

import os
import tempfile
import time
from pathlib import Path

import _clocks
import rig

with tempfile.TemporaryDirectory() as folder, _clocks.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    cluster.set_clock(leader, 0 if "CONTROL" in os.environ else -600)
    db = cluster.connect(on=leader)
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    if cluster.command("backup").returncode:
        rig.undecided("the first copy failed")

    # A read of a pipe that nobody writes to waits, as one on a dead mount does.
    os.mkfifo(f"{folder}/pipe")
    Path(folder, "pipe").rename(f"{folder}/archive/archive")
    db.execute("INSERT INTO payment VALUES (2)")
    time.sleep(65)
    archive = cluster.status()["archive"]
    (in_view,) = db.execute("SELECT lag_seconds FROM gp_stat_archive").fetchone()
    if not archive["commits_behind"] or cluster.processes(role="coordinator")[0]["host"] != leader:
        rig.undecided("the commit was archived, or the leader has changed")
    what = f"after 65 s, status gives a lag of {archive['lag_seconds']} s and the error {archive.get('error')}, and the view {in_view} s"
    rig.verdict(min(archive["lag_seconds"], in_view) < 60, what)
