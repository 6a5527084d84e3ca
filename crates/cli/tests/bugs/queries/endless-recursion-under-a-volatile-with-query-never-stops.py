"""A LIMIT does not end an endless recursion that it reads through a volatile WITH query.

Cause: crates/planner/src/recursion_limits took the rows for stored, could not count them, and sorted them all.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r{end})"
QUERIES = [
    "w AS (SELECT n, nextval('s') AS v FROM r) SELECT n FROM w WHERE n % 2 = 0 LIMIT 2",
    "w AS (SELECT n, random() AS v FROM r) SELECT n FROM w WHERE n % 2 = 0 AND v < 2 LIMIT 2",
    "w AS MATERIALIZED (SELECT n FROM r WHERE random() < 2) SELECT n FROM w WHERE n % 2 = 0 LIMIT 2",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE SEQUENCE s")
    db.execute("SET statement_timeout = '60s'")
    for end in ("", " WHERE n < 1e15"):
        for query in QUERIES:
            if (got := rig.attempt(db, f"{NATURALS.format(end=end)}, {query}")) != [(2,), (4,)]:
                rig.verdict(True, f"{query} gave {got}")
    rig.verdict(False, "every recursion ended")
