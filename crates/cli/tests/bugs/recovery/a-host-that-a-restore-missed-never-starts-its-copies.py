"""A copy moves after a backup of the folders. The restore misses h3, whose copies and witness are then moved away. It runs, but never starts a copy again.

Promise: docs/operating.md: "move away each copy or `witness` file that `status` then names". A host with an empty disk catches up.
Cause: crates/cli/src/host/discovery.rs, `may_follow` passes over a leader whose layout is older than the host's `layout` file, though there is no other leader.
Control: with CONTROL=1 that file is deleted too, and the cluster becomes healthy.
"""

import os
import shutil
import tempfile
from pathlib import Path

import rig
from harness.processes import wait_for

RESTORED = "h0", "h1", "h2"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, tempfile.TemporaryDirectory() as backup:
    cluster.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    cluster.command("down").check_returncode()
    for host in RESTORED:
        shutil.copytree(cluster.dir / host, Path(backup, host))
    cluster.heal()
    holders = {process["host"] for process in cluster.processes(segment=0)}
    free = min({*RESTORED, "h3"} - holders)
    cluster.connect().execute(f"SELECT gp_move_home(0, '{max(holders)}', '{free}')")
    if not wait_for(lambda: len(list(cluster.dir.glob("*/layout"))) == 4 and cluster.status()["healthy"], 90, every=0.5):
        rig.undecided("the copy did not move")
    cluster.command("down").check_returncode()

    for host in RESTORED:
        shutil.rmtree(cluster.dir / host)
        shutil.copytree(Path(backup, host), cluster.dir / host)
    for copy in cluster.dir.glob("h3/segment-*"):
        shutil.rmtree(copy)
    (cluster.dir / "h3/witness").unlink()
    if "CONTROL" in os.environ:
        (cluster.dir / "h3/layout").unlink()
    is_healthy = cluster.heal(60)
    rig.verdict(not is_healthy, f"healthy is {is_healthy}, and h3 runs {[process['role'] for process in cluster.processes(host='h3')]}")
