"""One disk runs short, its primary gives up history, and the mirror leads. `rebalance` then never returns, though nothing is going to move.

Promise: `rebalance` returns when no row, copy or coordinator is waiting to move.
Cause: crates/cli/src/status/placement.rs took every preferred copy that is a mirror to be on its way home.
Control: it returns before the disk fills, and the role goes home once there is room.
"""

import os
import shutil

import rig
from _disks import small_disks
from harness.processes import wait_for

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, 600) as disks:
    db = cluster.connect()

    def leads_at_home():
        return bool(cluster.processes(host="h3", role="primary"))

    db.execute("CREATE TABLE invoice AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    db.execute("DELETE FROM invoice WHERE n > 5")
    has_history = "SELECT FROM gp_segment_configuration WHERE role = 'p' AND content = 3 AND history_bytes > 0"
    if not wait_for(lambda: db.execute(has_history).rowcount, 120) or cluster.command("rebalance", "--timeout=120").returncode:
        rig.undecided("there was no history, or `rebalance` failed before the disk filled")
    # Just inside the margin that history leaves free. The disk must keep room for loads, or its copies would be replaced.
    filler = disks[3] / "of-another-program"
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disks[3]).free - (149 << 20))
    db.execute("CREATE TABLE scan AS SELECT n, md5(n::text) FROM generate_series(1, 1600000) n")
    if not wait_for(lambda: not leads_at_home() and cluster.status()["healthy"], 120):
        rig.undecided("the mirror did not come to lead")
    done = cluster.command("rebalance", "--timeout=60")
    if leads_at_home():
        rig.undecided("the role went home while the disk was short")
    filler.unlink()
    if not wait_for(leads_at_home, 120):
        rig.undecided("the role did not go home when there was room")
rig.verdict(bool(done.returncode), f"while the disk was short, `rebalance` said: {done.stderr or done.stdout}")
