"""One disk runs short, its primary gives up history, and the mirror leads. `rebalance` then never returns, though nothing is going to move.

Promise: `rebalance` returns when no row, copy or coordinator is waiting to move.
Cause: crates/cli/src/status/placement.rs took every preferred copy that is a mirror to be on its way home.
Control: it returns before the disk fills, and the role goes home once there is room.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, shed_on_primary
from harness.processes import wait_for

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()

    def leads_at_home():
        return bool(cluster.processes(host="h3", role="primary"))

    if cluster.command("rebalance", "--timeout=120").returncode:
        rig.undecided("`rebalance` failed before the disk filled")
    shed_on_primary(cluster, db, disks, 3)
    done = cluster.command("rebalance", "--timeout=60")
    if leads_at_home():
        rig.undecided("the role went home while the disk was short")
    (disks[3] / "filler").unlink()
    if not wait_for(leads_at_home, 120):
        rig.undecided("the role did not go home when there was room")
rig.verdict(bool(done.returncode), f"while the disk was short, `rebalance` said: {done.stderr or done.stdout}")
