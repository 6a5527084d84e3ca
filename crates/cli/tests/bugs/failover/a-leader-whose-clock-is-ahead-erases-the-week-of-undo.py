"""A standby whose clock is a month ahead takes over from the leader. Within seconds all unnamed history is gone for good, though it is a minute old,
and the clock is then put right. A mistaken DELETE cannot be undone (72000), and a dropped table cannot be brought back.

Promise: docs/undo.md: "Every table's past is kept for a week". docs/protocol.md assumes "nothing about clocks".
Cause: `expire_history` in crates/coordinator/src/timeline.rs raises the floor by the leader's wall clock alone, at once and by any amount.
It asks neither the other coordinators' clocks nor how long the cluster has run since the last commit.
Control: with CONTROL=1 the leader fails over with no clock set, and the past is still there.
"""

import os
import signal
import time

import _clocks
import rig
from harness.processes import wait_for

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    old = cluster.processes(role="coordinator")
    standbys = [process["host"] for process in cluster.processes(role="standby")]
    session = cluster.connect(on=standbys[0])
    session.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id; CREATE TABLE invoice AS SELECT 1 AS id")
    time.sleep(1)
    moment = session.execute("SELECT now()::text").fetchone()[0]
    time.sleep(1)
    session.execute("DELETE FROM payment; DROP TABLE invoice")

    def past():
        return rig.attempt(session, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'")

    def leaders():
        return cluster.processes(role="coordinator")

    cluster.set_clock(standbys[0], 0 if "CONTROL" in os.environ else 30 * 86400)
    for _ in range(8):
        cluster.signal(old, signal.SIGKILL)
        old = wait_for(lambda killed=old: [it for it in leaders() if it["pid"] != killed[0]["pid"]], 90, every=0.5)
        if not old or old[0]["host"] == standbys[0]:
            break
        cluster.heal()
    if not old or old[0]["host"] != standbys[0]:
        rig.missed("that standby never came to lead")
    wait_for(lambda: past() == "72000", 8, every=0.5)
    cluster.set_clock(standbys[0], 0)
    seen = past(), rig.attempt(session, "UNDROP TABLE invoice")
    rig.verdict(seen != ([(100,)], "UNDROP TABLE"), f"the count of 100 rows as of before the DELETE, and UNDROP: {seen}")
