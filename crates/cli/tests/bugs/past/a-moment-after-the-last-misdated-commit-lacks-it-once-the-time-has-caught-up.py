"""All the clocks are a day ahead for one commit, and are put right before another. Once that day has passed, AS OF a moment after both gives neither.

The day passes here by setting the clocks.

Promise: docs/undo.md: a timestamp gives "every commit that was acknowledged before it".
Cause: the dates of commits never fall. The timeline refused the moments up to the last misdated commit for good, but later ones only while the clocks were behind its date.
Control: with CONTROL=1 the clocks are right for both commits, and the moment has every row.
"""

import os

import _clocks
import rig

DAY = 86400

with _clocks.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    cluster.set_all_clocks(0 if "CONTROL" in os.environ else DAY)
    db.execute("INSERT INTO payment VALUES (2)")
    cluster.set_all_clocks(0)
    db.execute("INSERT INTO payment VALUES (3)")
    cluster.set_all_clocks(DAY // 2)
    (moment,) = db.execute("SELECT now()::text").fetchone()
    cluster.set_all_clocks(2 * DAY)
    seen = rig.attempt(db, f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{moment}'")
    rig.verdict(seen not in ([(3,)], "72000"), f"the table had 3 rows at {moment}, and AS OF counts {seen}")
