"""The three first hosts are replaced by three added ones, and each retired folder is deleted, as `retire` says it can be. Every command then loses sight of the cluster.

`status` says that it is stopped, and `down` succeeds though it stops nothing. `up` founds a second, empty cluster of the same id on the retired hosts, and prints its DSN.
That one is healthy, takes writes and has no tables. The real one goes on serving the clients of the earlier DSN.

Promise: docs/deploy.md: a retired host is "gone for good", and `up` starts whichever hosts of an existing cluster are not running. A query sees every earlier commit.
Cause: crates/cli/src/folder.rs, `ClusterFolder::with_every_host` looks for a layout only in the folders of hosts that it already knows, and begins with those of the file.
It passes over the added hosts' folders beside them.
Control: with CONTROL=1 the folders are not deleted, and the table is there after `down` and `up`.
"""

import os
import shutil

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    with cluster.connect() as session:
        session.execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    cluster.options[1] = "6"
    cluster.up()
    for host in "h0", "h1", "h2":
        if cluster.command("rebalance", "--timeout", "90").returncode or cluster.command("retire", "--host", host, "--timeout", "120").returncode:
            rig.undecided(f"{host} was not retired")
    # It is stopped first, since no command could stop it afterwards.
    cluster.command("down").check_returncode()
    if "CONTROL" not in os.environ:
        for host in "h0", "h1", "h2":
            shutil.rmtree(cluster.dir / host)
    started = cluster.command("up", "--detach")
    if started.returncode:
        rig.verdict(True, f"the cluster does not start: {started.stderr}")
    cluster.dsn = cluster.status()["dsn"]
    rows = rig.attempt(cluster.connect(), "SELECT count(*) FROM payment")
    rig.verdict(rows != [(1000,)], f"`up` started {[process['host'] for process in cluster.processes(role='host')]}, and the table gives {rows}")
