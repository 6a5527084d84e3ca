"""A cursor gets no row of a UNION before sorted rows, though its step plainly makes a larger integer in each round.

Cause: crates/planner/src/recursion_limits knew only steps of one operator to be endless, and sorted the others.
"""

import rig

STEPS = ["abs(n) + 1", "n + 3 - 1", "greatest(n, 5) + 1", "coalesce(n, 0) + 1", "CASE WHEN n < 9 THEN n + 1 ELSE n + 2 END"]
SORTED = "(SELECT id FROM generate_series(1, 3) id ORDER BY id DESC) q"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("SET statement_timeout = '30s'")
    for step in STEPS:
        query = f"WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT {step} FROM r) SELECT n FROM r, {SORTED}"
        db.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
        if (got := rig.attempt(db, "FETCH 1 c")) != [(1,)]:
            rig.verdict(True, f"{query} gave {got}")
        db.execute("ROLLBACK")
    rig.verdict(False, "every recursion streamed")
