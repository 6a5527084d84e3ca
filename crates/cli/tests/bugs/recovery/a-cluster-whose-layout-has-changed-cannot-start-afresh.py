"""A copy is moved, and later all three coordinators lose their folders. The operator starts afresh as the manual says.
While the hosts still know the old layout, `up` must refuse and say why. Once their folders are empty, it must found a new cluster.

The coordinators elect a leader, but no host ever starts a copy. So the cluster never takes writes, and nothing says why.

Promise: docs/operating.md: "To start afresh, stop every host, empty its folder".
Cause: crates/cli/src/host/discovery.rs, `may_follow` passes over a leader whose layout is older than the host's `layout` file, though there is no other leader.
Control: with CONTROL=1 no copy is moved, and the cluster starts.
"""

import os
import shutil

import rig
from harness.processes import wait_for

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    if "CONTROL" not in os.environ:
        holders = {process["host"] for process in cluster.processes(segment=0)}
        free = min({"h0", "h1", "h2", "h3"} - holders)
        cluster.connect().execute(f"SELECT gp_move_home(0, '{max(holders)}', '{free}')")
        if not wait_for(lambda: len(list(cluster.dir.glob("*/layout"))) == 4 and cluster.status()["healthy"], 90, every=0.5):
            rig.undecided("the copy did not move")
    cluster.command("down").check_returncode()
    for folder in [*cluster.dir.glob("*/coordinator-*"), *cluster.dir.glob("*/segment-*")]:
        shutil.rmtree(folder)
    for witness in cluster.dir.glob("*/witness"):
        witness.unlink()
    if "CONTROL" not in os.environ:
        refused = cluster.command("up", "--detach")
        if "no coordinator has a log" not in refused.stderr:
            rig.verdict(True, f"with the old layout, up says {refused.stdout}{refused.stderr}")
        cluster.command("down").check_returncode()
        for folder in cluster.dir.glob("h?"):
            shutil.rmtree(folder)
    started = cluster.command("up", "--detach")
    if started.returncode:
        rig.verdict(True, started.stderr + cluster.command("status").stdout)
    made = rig.attempt(cluster.connect(), "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    rig.verdict(made != "SELECT 1000", f"a new table gives {made}, and healthy is {cluster.heal(30)}")
