"""A LIMIT does not end an endless recursive WITH query whose rows cannot stream to it, if they cannot be counted on their way either.

Cause: crates/planner/src/recursion_limits counts the rows that reach the limit with a copy of the nodes between, within the recursion.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)"
QUERIES = {
    "under a volatile filter": (
        "SELECT (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n % 7 = 0 AND random() < 2 LIMIT 1) FROM t",
        [(7,)],
    ),
    "under a filter on row_number": (f"{NATURALS} SELECT n FROM (SELECT n, row_number() OVER () AS i FROM r) q WHERE i % 7 = 0 LIMIT 1", [(7,)]),
    "beside a LATERAL one": (f"{NATURALS} SELECT b.n FROM r a, LATERAL (SELECT n FROM r WHERE n > a.n + 5 LIMIT 2) b LIMIT 1", [(7,)]),
    "that reads a table, for a correlated reader and another": (
        "WITH RECURSIVE r (n) AS (SELECT min(k) FROM t UNION ALL SELECT n + 1 FROM r) "
        "SELECT (SELECT n FROM r WHERE n > k + 1 LIMIT 1), (SELECT n FROM r LIMIT 1) FROM t",
        [(7, 5)],
    ),
    "whose end is out of reach, for a reader that joins a table and another": (
        "WITH RECURSIVE r (n) AS (SELECT 5::bigint UNION ALL SELECT n + 1 FROM r WHERE n < 1e15) "
        "SELECT (SELECT n FROM r WHERE n NOT IN (SELECT k FROM t) LIMIT 1), (SELECT n FROM r LIMIT 1)",
        [(6, 5)],
    ),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT 5 AS k")
    db.execute("SET statement_timeout = '10s'")
    for name, (query, expected) in QUERIES.items():
        if (got := rig.attempt(db, query)) not in (expected, "0A000"):
            rig.verdict(True, f"a recursion {name} gave {got}")
    rig.verdict(False, "every recursion ended")
