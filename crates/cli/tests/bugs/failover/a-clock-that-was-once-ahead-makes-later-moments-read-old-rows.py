"""The leader's clock is an hour ahead for one commit, and is then put right. For the next hour, every moment reads as the one before that commit,
without an error. So the recipe for a mistaken DELETE brings back none of the rows that were stored in that hour.

Promise: docs/undo.md: a timestamp gives a snapshot "with every commit that was acknowledged before it ... by the clock of the leader at that time".
Cause: `extend_timeline` in crates/protocol/src/state/timeline.rs gives a commit the later of its own time and that of the commit before it.
So one wrong time is passed on to all later commits, until the true time reaches it.
Control: with CONTROL=1 no clock is set, and the moment has every row.
"""

import os
import time

import _clocks
import rig

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE payment (id int); CREATE TABLE other (id int); INSERT INTO payment VALUES (1)")
    leader = cluster.processes(role="coordinator")[0]["host"]
    cluster.set_clock(leader, 0 if "CONTROL" in os.environ else 3600)
    session.execute("INSERT INTO other VALUES (1)")
    cluster.set_clock(leader, 0)
    time.sleep(1)

    session.execute("INSERT INTO payment VALUES (2), (3)")
    time.sleep(1)
    moment = session.execute("SELECT now()::text").fetchone()[0]
    time.sleep(1)
    session.execute("DELETE FROM payment")
    rows = rig.attempt(session, f"SELECT id FROM payment FOR SYSTEM_TIME AS OF '{moment}' ORDER BY id")
    rig.verdict(rows != [(1,), (2,), (3,)], f"the table had rows 1, 2 and 3 at {moment}, and as of then it reads {rows}")
