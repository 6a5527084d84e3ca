"""The clocks of a cluster that keeps committing creep ahead, and are then put right. Once the time has caught up, AS OF a moment in between lacks commits, with no error.

They gain a day in six steps here, and that day passes by setting the clocks.

Promise: docs/undo.md: a timestamp gives "every commit that was acknowledged before it".
Cause: a setback was taken for a correction only after one step forward of a quarter of its size.
Control: with CONTROL=1 they gain the day in one step, and the moment is refused.
"""

import os

import _clocks
import rig

DAY = 86400
STEPS = 1 if "CONTROL" in os.environ else 6

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment (id int)")
    for step in range(1, STEPS + 1):
        cluster.set_all_clocks(DAY * step // STEPS)
        db.execute("INSERT INTO payment VALUES (1)")
    cluster.set_all_clocks(0)
    db.execute("INSERT INTO payment VALUES (2)")
    cluster.set_all_clocks(DAY // 2)
    (moment,) = db.execute("SELECT now()::text").fetchone()
    cluster.set_all_clocks(2 * DAY)
    seen = rig.attempt(db, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(seen not in ([(STEPS + 1,)], "72000"), f"the table had {STEPS + 1} rows at {moment}, and AS OF counts {seen}")
