"""A REPEATABLE READ read of a recent moment fails with 40001 though nobody writes, once another coordinator has read one.

Promise: docs/undo.md: a moment fails with 40001 only "if it has commits that the transaction's snapshot lacks".
Cause: a coordinator knew only its own empty commits to be empty.
Control: after a write the read does fail.
"""

import rig

READ = "SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF statement_timestamp()"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, other = cluster.connect(on="h1"), cluster.connect(on="h2")
    db.execute("CREATE TABLE payment AS SELECT 1 AS id")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE payment")
    other.execute(READ)
    seen = rig.attempt(db, READ)
    other.execute("INSERT INTO payment VALUES (2)")
    after_write = rig.attempt(db, READ)
    rig.verdict([seen, after_write] != [[(1,)], "40001"], f"the read gave {seen}, and after a write {after_write}")
