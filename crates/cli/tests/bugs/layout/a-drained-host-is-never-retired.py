"""`retire` of a host that has been drained, and still runs, never ends, though the cluster is idle.

It says only that some moves "have yet to begin". The retirement cannot be called off, so until the operator thinks of undraining or stopping that host,
the cluster stays unhealthy and no other host can be drained or retired.

Promise: docs/deploy.md: `retire` "returns when the cluster is whole without the host", and "shows what it waits for".
Cause: crates/protocol/src/failure_detector/moves.rs, `busy_hosts` takes each copy that answers and has no role for one that is being filled, and calls its primary's host busy.
A drained host's copies never get a role, so `due` never begins their moves.
Control: with CONTROL=1 the host is not drained first, and is retired within seconds.
"""

import os

import rig

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    with cluster.connect() as session:
        session.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    if "CONTROL" not in os.environ and cluster.command("drain", "--host", "h3", "--timeout", "120").returncode:
        rig.undecided("the host was not drained")
    retired = cluster.command("retire", "--host", "h3", "--timeout", "90")
    rig.verdict(retired.returncode, retired.stderr or "the host is retired")
