"""`retire` never ends for a host that has lost its roles to a full disk, for as long as its processes run.

Every segment has two whole copies elsewhere, and the cluster is idle. The command says only that some moves "have yet to begin".
The retirement cannot be called off, and no other host can be retired meanwhile.

Promise: docs/deploy.md: `retire` "returns when the cluster is whole without the host", which may even be dead, and "shows what it waits for".
Cause: crates/protocol/src/failure_detector/moves.rs, `busy_hosts` takes each copy that answers and has no role for one that is being filled, and calls its primary's host busy.
The copies on the full disk never catch up, so `due` never begins their moves.
Control: with CONTROL=1 the host is killed once it has lost its roles, and is then retired within seconds.
"""

import os
import time
from contextlib import suppress

import rig
from _disks import small_disks

LOAD = "INSERT INTO t SELECT id, md5(id::text) FROM generate_series(1, 100000) id"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, 200) as disks:
    session = cluster.connect()
    session.execute("CREATE TABLE t (id int, note text) DISTRIBUTED BY (id)")
    session.execute(LOAD)
    with suppress(OSError), open(disks[3] / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 16))
    if not rig.processes.wait_for(lambda: rig.attempt(session, LOAD) == "INSERT 0 100000", 90, every=2):
        rig.undecided("the host kept its roles")
    time.sleep(10)
    if "CONTROL" in os.environ:
        cluster.signal(cluster.processes(host="h3"))
    retired = cluster.command("retire", "--host", "h3", "--timeout", "90")
    rig.verdict(retired.returncode, retired.stderr or "the host is retired")
