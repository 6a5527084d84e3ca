"""Loads fill a cluster until one gets 53100, and the operator adds hosts. A third of the rows move, but the old hosts never give back their space.

`rebalance` never ends: the table "will be tried again" for want of room, for ever, though a third of what those disks hold is dead and the new hosts have plenty.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves, and end up as if they had been loaded there".
Cause: crates/session/src/spreading/mod.rs, `Mover::compact` rewrites files on all segments in one transaction, and each step needs room for its new files before the old ones go.
One full disk fails the step for all. No room is kept for it, and it never tries a smaller step.
Control: with CONTROL=1 the loads stop when the disks are a third full, and `rebalance` returns within seconds.
"""

import os
import shutil
import time

import rig
from _disks import small_disks

MEGABYTES = 250
LOAD = "INSERT INTO t SELECT id, random(), random(), random(), random() FROM generate_series(1, 400000) id"
LOADED = "INSERT 0 400000"
REFUSALS = 5

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, MEGABYTES) as disks:

    def used():
        return [shutil.disk_usage(disk).used >> 20 for disk in disks]

    session = cluster.connect()
    session.execute("CREATE TABLE t (id int, a float, b float, c float, d float) DISTRIBUTED BY (id)")
    outcomes = []
    # The first refusals may be due to files that are about to be reclaimed.
    while outcomes[-REFUSALS:] != ["53100"] * REFUSALS:
        outcomes.append(rig.attempt(session, LOAD))
        if outcomes[-1] == "53100":
            time.sleep(1)
        elif outcomes[-1] != LOADED:
            rig.undecided(f"a load gave {outcomes[-1]}")
        if "CONTROL" in os.environ and max(used()) > MEGABYTES / 3:
            break
    before = used()
    cluster.options[1] = "6"
    cluster.up()
    moved = cluster.command("rebalance", "--throttle", "100", "--timeout", "150")
    if (rows := rig.attempt(session, "SELECT count(*) FROM t")) != [(400000 * outcomes.count(LOADED),)]:
        rig.verdict(True, f"after {outcomes.count(LOADED)} loads, the count is {rows}")
    rig.verdict(moved.returncode, f"{moved.stderr}The old hosts held {before} MiB, and now {used()}; healthy is {cluster.status()['healthy']}")
