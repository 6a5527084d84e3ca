"""One host's clock is wrong, and it leads. Commits are dated by the other hosts' clocks, but `now()` and the history of statements still go by the wrong one.
If it is behind, a clone as of `now()` lacks the session's own commits. If it is ahead, the moment before a DELETE shows the table after it.

Promise: docs/undo.md: a timestamp has "every commit that was acknowledged before it and none that was sent after it", and `gp_query_history` "shows when a mistaken statement ran".
Cause: only `propose` in crates/coordinator/src/raft/mod.rs goes by `ClusterClock`. Sessions, the logbook and `settle` in crates/leader/src/past.rs read their own host's clock.
Control: with CONTROL=1 no clock is set.
"""

import os
import time

import _clocks
import rig

SKEW = 0 if "CONTROL" in os.environ else 5

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    db = cluster.connect(on=leader)
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    cluster.set_clock(leader, -SKEW)
    time.sleep(SKEW + 3)
    db.execute("INSERT INTO payment VALUES (2)")
    db.execute("CREATE TABLE twin CLONE payment FOR SYSTEM_TIME AS OF now()")
    cloned = rig.attempt(db, "SELECT count(*) FROM twin")

    cluster.set_clock(leader, SKEW)
    time.sleep(2)
    (before,) = db.execute("SELECT now()::text").fetchone()
    db.execute("DELETE FROM payment")
    time.sleep(SKEW + 1)
    undone = rig.attempt(db, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{before}'")
    rig.verdict([cloned, undone] != [[(2,)]] * 2, f"of 2 rows, the clone has {cloned}, and the moment before the DELETE {undone}")
