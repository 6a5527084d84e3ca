"""A LIMIT does not end `(SELECT ... ORDER BY k) UNION ALL <endless recursion>` if the WHERE between them has a subquery.

Cause: `limit_recursions` in crates/planner/src/written_order/mod.rs does not pass a join, so the whole union is sorted for the limit.
"""

import rig

QUERY = """WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless)
SELECT * FROM ((SELECT k FROM t ORDER BY k) UNION ALL SELECT n FROM endless) parts WHERE k > (SELECT min(k) FROM t) LIMIT 8"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 5) AS k")
    db.execute("SET statement_timeout = '10s'")
    got = rig.attempt(db, QUERY)
    rig.verdict(isinstance(got, str) or len(got) != 8, f"the query gave {got}")
