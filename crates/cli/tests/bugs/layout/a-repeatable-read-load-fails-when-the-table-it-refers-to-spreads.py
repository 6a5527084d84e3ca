"""A REPEATABLE READ transaction is loading a table when a host is added. The replicated table that it refers to spreads, and its next INSERT gets 40001.

Promise: docs/growth.md: such a transaction gets 40001 "if it writes to a table that has changed stage since its snapshot". This one writes only to a table that has not.
Cause: crates/session/src/spreading: the mover's lock admits the load's ROW SHARE, but a statement still fails if any table that it locks has changed since its snapshot.
Control: with CONTROL=1 there is no foreign key, and the load commits.
"""

import os

import rig
from harness.processes import wait_for

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    watcher, loader = cluster.connect(), cluster.connect()
    watcher.execute("CREATE TABLE depot (id int PRIMARY KEY) DISTRIBUTED REPLICATED; INSERT INTO depot VALUES (1), (2)")
    watcher.execute(f"CREATE TABLE route (depot int {'' if 'CONTROL' in os.environ else 'REFERENCES depot'}) DISTRIBUTED REPLICATED")
    loader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO route VALUES (1)")
    cluster.command("up", "--detach", "--hosts", "4").check_returncode()
    WIDTH = "SELECT numsegments FROM gp_distribution_policy WHERE localoid = 'depot'::regclass"
    wait_for(lambda: rig.attempt(watcher, WIDTH) == [(4,)], 30, every=0.5)
    second = rig.attempt(loader, "INSERT INTO route VALUES (2)")
    rig.verdict(second != "INSERT 0 1", f"the second INSERT gives {second}, and COMMIT gives {rig.attempt(loader, 'COMMIT')}")
