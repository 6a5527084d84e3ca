"""The clocks of the first rack, three hosts of nine, are an hour ahead for two seconds. The leader is in another rack, and its clock is right. It goes by the wrong
ones, so for the next hour every moment lacks commits that were acknowledged before it.

Promise: docs/undo.md: a timestamp has "every commit that was acknowledged before it", "by the clock of the leader at that time".
Cause: `keep_reading` in crates/coordinator/src/clock.rs reads the first four hosts, and neighbours share a rack.
Control: with CONTROL=1 the wrong clocks are those of the remaining rack.
"""

import os
import time

import _clocks
import rig

with _clocks.Cluster("--racks", 3, hosts=9, segments_per_host=1) as cluster:
    cluster.command("drain", "--host", "h0")
    cluster.command("undrain", "--host", "h0")
    leader = cluster.processes(role="coordinator")[0]["host"]
    if leader not in ("h3", "h6"):
        rig.undecided("the leader is still in the first rack")
    first = 9 - int(leader[1:]) if "CONTROL" in os.environ else 0
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    for ahead in 3600, 0:
        for host in range(first, first + 3):
            cluster.set_clock(f"h{host}", ahead)
        time.sleep(2)
        db.execute("INSERT INTO payment VALUES (2)")
    time.sleep(1)
    rows = rig.attempt(db, "SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF now()")
    rig.verdict(rows != [(3,)], f"of 3 rows, the present moment has {rows}")
