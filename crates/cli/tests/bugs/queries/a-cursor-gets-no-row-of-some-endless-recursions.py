"""A cursor gets no row of an endless recursion that is joined to a table or passes a window, or of some UNIONs before sorted rows.

Cause: a cursor has no limit for crates/planner/src/recursion_limits to count to. A UNION whose step does not plainly grow is taken
to end by itself, and is sorted to keep the other side's order.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r)"
QUERIES = [
    "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT n + 1 + n % 2 FROM r) "
    "SELECT n FROM r, (SELECT id FROM generate_series(1, 3) id ORDER BY id DESC) q",
    f"{NATURALS} SELECT n FROM r, t",
    f"{NATURALS} SELECT row_number() OVER () FROM r",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT k FROM generate_series(5, 6) k")
    firsts = []
    for query in QUERIES:
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        db.execute("SET LOCAL statement_timeout = '60s'")
        firsts.append(rig.attempt(db, "FETCH 1 c"))
        db.execute("ROLLBACK")
    rig.verdict(any(first != [(1,)] for first in firsts), f"the cursors gave {firsts}")
