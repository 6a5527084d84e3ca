"""Loads fill a cluster, and one host is added whose disk is no larger than the others'. `rebalance` must end, and loads must fit again.

Cause: a step of the mover sorts its rows. It grew until it spilled, found no room for that, and was tried again at the same size for ever.
"""

import subprocess
import time

import rig
from _disks import small_disks

MEGABYTES, ROWS = 250, 400_000
LOAD = f"INSERT INTO t SELECT id, random(), random(), random(), random() FROM generate_series(1, {ROWS}) id"
LOADED = f"INSERT 0 {ROWS}"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, MEGABYTES) as disks:
    session = cluster.connect()
    session.execute("CREATE TABLE t (id int, a float, b float, c float, d float) DISTRIBUTED BY (id)")
    outcomes = []
    while outcomes[-5:] != ["53100"] * 5:
        outcomes.append(rig.attempt(session, LOAD))
        if outcomes[-1] not in (LOADED, "53100"):
            rig.undecided(f"a load gave {outcomes[-1]}")
        time.sleep(outcomes[-1] == "53100")
    disks.append(cluster.dir / "h4")
    disks[-1].mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={MEGABYTES}m", "tmpfs", disks[-1]], check=True)
    cluster.options[1] = "5"
    cluster.up()
    moved = cluster.command("rebalance", "--throttle", "100", "--timeout", "170")
    has_rows = rig.attempt(session, "SELECT count(*) FROM t") == [(ROWS * outcomes.count(LOADED),)]
    has_room = rig.processes.wait_for(lambda: rig.attempt(session, LOAD) == LOADED, 30, every=1)
    rig.verdict(moved.returncode or not has_rows or not has_room, f"{moved.stderr}Every row is there: {has_rows}. A load fits: {has_room}")
