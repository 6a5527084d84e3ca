"""A recursive WITH query without an end that starts from an outer row runs for ever, if the WHERE beneath its LIMIT is volatile.

Cause: crates/planner/src/recursion_limits.rs counts the rows that reach the limit with a copy of that WHERE, which could keep other rows.
"""

import rig

QUERY = """SELECT (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n % 7 = 0 AND random() < 2 LIMIT 1) FROM t"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT 5 AS k")
    db.execute("SET statement_timeout = '10s'")
    got = rig.attempt(db, QUERY)
    rig.verdict(got not in ([(7,)], "0A000"), f"the query gave {got}")
