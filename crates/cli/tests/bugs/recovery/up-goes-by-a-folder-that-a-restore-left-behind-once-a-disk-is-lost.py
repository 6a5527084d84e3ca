"""The hosts' folders are copied. Then h4 is added and h3 retired. The copies are restored, which leaves h4's folder behind, and the cluster works and takes commits.

Later one coordinator's host loses its disk. `up` now goes by the layout in h4's folder: it starts h4 and takes h3 for retired, so the cluster never starts.

Promise: docs/deploy.md: a host that is replaced by one with an empty folder fetches what it lacks. docs/operating.md: copies of all the hosts' folders can be restored.
Cause: crates/cli/src/folder.rs, `widest_config` takes the highest layout of any folder as soon as one coordinator's folder is missing, though the other two know better.
Control: with CONTROL=1 h4's folder is deleted at the restore, and the cluster starts.
"""

import os
import shutil
import tempfile
from pathlib import Path

import rig

FIRST = "h0", "h1", "h2", "h3"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, tempfile.TemporaryDirectory() as backup:
    cluster.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    cluster.command("down").check_returncode()
    for host in FIRST:
        shutil.copytree(cluster.dir / host, Path(backup, host))
    cluster.command("up", "--detach", "--hosts", "5").check_returncode()
    if cluster.command("rebalance", "--timeout", "90").returncode or cluster.command("retire", "--host", "h3", "--timeout", "120").returncode:
        rig.undecided("h3 was not retired")
    cluster.command("down").check_returncode()

    for host in FIRST:
        shutil.rmtree(cluster.dir / host)
        shutil.copytree(Path(backup, host), cluster.dir / host)
    if "CONTROL" in os.environ:
        shutil.rmtree(cluster.dir / "h4")
    cluster.command("up", "--detach").check_returncode()
    cluster.connect().execute("INSERT INTO payment VALUES (0)")
    cluster.command("down").check_returncode()

    shutil.rmtree(cluster.dir / "h1")
    try:
        started = cluster.command("up", "--detach")
        if started.returncode:
            rig.verdict(True, started.stderr + cluster.command("status").stdout)
        rows = rig.attempt(cluster.connect(), "SELECT count(*) FROM payment")
        rig.verdict(rows != [(1001,)], f"the table gives {rows}")
    finally:
        # Once h1 has its folder again, `down` no longer sees h4.
        rig.Cluster(folder=cluster.dir / "h4").command("down")
