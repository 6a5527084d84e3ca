"""All clocks leap eight days ahead, which is also how a cluster that was down for so long sees it. History is kept at first. But once anything has committed, the next
change of leader erases all of it within seconds.

Promise: docs/undo.md: "After the cluster has been down, or its clocks have leapt ahead, history ages at most ten times as fast as time passes."
Cause: `expire_history` in crates/coordinator/src/timeline.rs keeps its `limit` in the leader's memory, and a new leader begins it at the date of the last commit.
Control: with CONTROL=1 the leader stays.
"""

import os
import time

import _clocks
import rig

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    with cluster.connect() as db:
        db.execute("CREATE TABLE payment AS SELECT 1 AS id")
        db.execute("DROP TABLE payment")
        db.execute("CREATE TABLE feed (id int)")
        for host in "h0", "h1", "h2":
            cluster.set_clock(host, 8 * 86400)
        time.sleep(2)
        db.execute("INSERT INTO feed VALUES (1)")
    if "CONTROL" not in os.environ and cluster.command("drain", "--host", leader).returncode:
        rig.undecided("the leader did not hand over")
    time.sleep(6)
    undone = rig.attempt(cluster.connect(), "UNDROP TABLE payment")
    rig.verdict(undone != "UNDROP TABLE", f"some seconds after the leap, UNDROP gave {undone}")
