"""All the clocks are a day ahead for one commit, and are put right. A clone as of now() then lacks every commit since.

Promise: docs/undo.md: a timestamp gives "every commit that was acknowledged before it".
Cause: the dates of commits never fall, and nothing noted that the clocks had.
Control: a moment from before the leap still gives its rows.
"""

import time

import _clocks
import rig

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()

    def set_clocks(ahead):
        for host in "h0", "h1", "h2":
            cluster.set_clock(host, ahead)
        for host in "h0", "h1", "h2":
            session = cluster.connect(on=host)
            while abs(session.execute("SELECT now()").fetchone()[0].timestamp() - time.time() - ahead) > 3600:
                time.sleep(0.1)

    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    (before,) = db.execute("SELECT now()::text").fetchone()
    # A coordinator's time may be a second off, and the control's moment must not be among those that are set back.
    time.sleep(1.5)
    set_clocks(86400)
    db.execute("INSERT INTO payment VALUES (2)")
    set_clocks(0)
    db.execute("INSERT INTO payment VALUES (3)")
    old, new = (rig.attempt(db, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF {moment}") for moment in (f"'{before}'", "now()"))
    rig.verdict(old != [(1,)] or new not in ([(3,)], "72000"), f"before the leap {old}, and now {new}")
