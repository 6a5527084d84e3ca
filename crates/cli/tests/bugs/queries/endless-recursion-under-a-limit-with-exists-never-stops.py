"""A LIMIT does not end an endless recursion if its count depends on EXISTS, or if it is computed or correlated and an OFFSET lies beneath it.

Cause: in crates/planner/src/recursion_limits, `computed_limit` knows only scalar subqueries, and only a bare constant passes an offset.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r)"
QUERIES = {
    "SELECT n FROM r LIMIT CASE WHEN EXISTS (TABLE t) THEN 2 ELSE 3 END": [(1,), (2,)],
    "SELECT n FROM (SELECT n FROM r OFFSET 2) q LIMIT (SELECT 2)": [(3,), (4,)],
    "SELECT (SELECT n FROM (SELECT n FROM r OFFSET 2) q WHERE n > k LIMIT 1) FROM t": [(6,)],
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT 5 AS k")
    db.execute("SET statement_timeout = '10s'")
    for query, expected in QUERIES.items():
        if (got := rig.attempt(db, f"{NATURALS} {query}")) != expected:
            rig.verdict(True, f"{query} gave {got}")
    rig.verdict(False, "every recursion ended")
