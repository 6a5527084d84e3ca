"""A LIMIT does not end an endless recursion through a filter on a running total, nor in the other rare cases below.

Cause: crates/planner/src/recursion_limits can neither count the rows that reach such a limit, nor have the recursion compute them.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r)"
PAIRS = "WITH RECURSIVE r (k, n) AS (SELECT k, 1::bigint FROM t UNION ALL SELECT k, n + 1 FROM r)"
QUERIES = {
    f"{NATURALS} SELECT n FROM (SELECT n, sum(n) OVER (ROWS UNBOUNDED PRECEDING) AS s FROM r) q WHERE s > 100 LIMIT 1": [(14,)],
    f"{NATURALS} SELECT lead(n) OVER () FROM r LIMIT 1": [(2,)],
    f"{NATURALS} SELECT 5 < ANY (TABLE r)": [(True,)],
    f"{NATURALS} SELECT b.n FROM r a, r b WHERE a.n = 1 AND b.n = 2 LIMIT 1": [(2,)],
    f"{PAIRS} SELECT n FROM (SELECT n, row_number() OVER () AS i FROM r) q WHERE i > 4 LIMIT 1": [(3,)],
    f"{PAIRS} SELECT (SELECT n FROM r WHERE n > t.k LIMIT 1), (SELECT n FROM r LIMIT 1) FROM t WHERE k = 5": [(6, 1)],
    f"{NATURALS} SELECT n FROM r WHERE n < 3 OR (SELECT k / (n - 2) FROM t ORDER BY k LIMIT 1) > 1 LIMIT 3": [(1,), (2,), (3,)],
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT k FROM generate_series(5, 6) k")
    db.execute("SET statement_timeout = '60s'")
    for query, expected in QUERIES.items():
        if (got := rig.attempt(db, query)) not in (expected, "0A000"):
            rig.verdict(True, f"{query} gave {got}")
    rig.verdict(False, "every recursion ended")
