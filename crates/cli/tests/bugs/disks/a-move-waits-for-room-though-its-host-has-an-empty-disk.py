"""A host's disk that is in use has no room for another copy, and its second disk is empty. `status` must list both, and a move must use the empty one.

Promise: docs/deploy.md: each new copy goes to the working disk that has the fewest.
"""

import shutil
import subprocess

import rig
from _disk_hosts import host_command, restart_on_disks
from _loop_disks import disk
from _room import require, rows

FLOOR_OF_LOADS = 82 << 20


def shown():
    return [it["free_bytes"] for it in cluster.status()["disks"] if it["host"] == "h2"]


with disk() as used, disk() as empty, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    restart_on_disks(cluster, "h2", [used])
    cluster.connect().execute(f"CREATE TABLE payment AS {rows(300_000)} DISTRIBUTED BY (id)")
    cluster.command("down")
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(used).free - FLOOR_OF_LOADS - (3 << 20)), used.parent / "ballast"], check=True)
    subprocess.Popen(host_command(cluster.dir, "h2", [used, empty]), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    require(lambda: cluster.processes(host="h2", role="host"), "the host runs")
    cluster.up()
    require(lambda: cluster.status()["takes_writes"] and len(shown()) == 2, "status lists both disks")
    require(lambda: rig.attempt(cluster.connect(), "SELECT gp_move_home(0, 'h1', 'h2')") != "55000", "the move is accepted")
    require(lambda: any(empty.glob("segment-0/files/*")), "the copy goes to the empty disk")
rig.verdict(False, "the empty disk was seen and used")
