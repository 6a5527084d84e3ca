"""An endless UNION does not stream through its join with a sorted side, so a cursor or a limit never gets a row.

Cause: crates/planner/src/recursion_limits has a recursion that it cannot cut end by itself, to keep the other side's order.
"""

import rig

COUNTS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT 1 + n FROM r)"
STRIDES = "WITH RECURSIVE r (n, stride) AS (SELECT 1::bigint, 2 UNION SELECT n + stride, stride FROM r)"
ANY_STEP = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT abs(n) + 1 FROM r)"
SORTED = "(SELECT id FROM generate_series(1, 3) id ORDER BY id DESC) q"
QUERIES = [
    f"{COUNTS} SELECT n FROM r, {SORTED}",
    f"{STRIDES} SELECT n FROM r, {SORTED} WHERE random() < n + 2 LIMIT 3",
    f"{ANY_STEP} SELECT n FROM r FULL JOIN {SORTED} ON id = n LIMIT 3",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("SET statement_timeout = '30s'")
    for query in QUERIES:
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        if not isinstance(got := rig.attempt(db, "FETCH 3 c"), list) or len(got) != 3:
            rig.verdict(True, f"{query} gave {got}")
        db.execute("ROLLBACK")
    rig.verdict(False, "every recursion streamed")
