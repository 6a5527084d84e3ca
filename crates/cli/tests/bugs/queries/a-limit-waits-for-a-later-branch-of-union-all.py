"""The first branch of a UNION ALL has the row that LIMIT wants, and the second counts a huge join. PostgreSQL never starts the second. Here the query waits for it.

Cause: every aggregate, sort and build side is filled in a phase of its own, before any result is sent. See crates/executor/src/runtime/phases.rs.
Control: the query answers if its second branch only streams that join.
"""

import rig

JOIN = "FROM item a, item b, item c WHERE (a.k + b.k + c.k) % 7 = 3"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE small AS SELECT 1::bigint AS k")
    db.execute("CREATE TABLE item AS SELECT generate_series(1, 20000) AS k")
    if rig.attempt_within(10, cluster, db, f"SELECT k FROM small UNION ALL SELECT 1 {JOIN} LIMIT 1") != [(1,)]:
        rig.undecided("even a branch that streams is waited for")
    first = rig.attempt_within(10, cluster, db, f"SELECT k FROM small UNION ALL SELECT count(*) {JOIN} LIMIT 1")
    rig.verdict(first != [(1,)], f"the query gave {first}")
