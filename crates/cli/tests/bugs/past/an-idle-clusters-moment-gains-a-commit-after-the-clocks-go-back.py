"""Nothing commits for two days, and the clocks then go back by one. A DELETE is dated before a moment that had passed, but had not been read.

Promise: docs/undo.md: after the clocks are set back by over 10 s, every moment that they show twice gives 72000.
Cause: only a commit that was dated before the last one told of a setback.
Control: a moment that the clocks showed only once still gives its row.
"""

import time

import _clocks
import rig

DAY = 86400

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    (once,) = db.execute("SELECT now()::text").fetchone()
    cluster.set_all_clocks(2 * DAY)
    (twice,) = db.execute("SELECT now()::text").fetchone()
    # The leader looks at its clock four times a second.
    time.sleep(2)
    cluster.set_all_clocks(DAY)
    time.sleep(2)
    db.execute("DELETE FROM payment")
    cluster.set_all_clocks(3 * DAY)
    seen = [rig.attempt(db, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'") for moment in (once, twice)]
    rig.verdict(seen != [[(1,)], "72000"], f"the moments gave {seen}")
