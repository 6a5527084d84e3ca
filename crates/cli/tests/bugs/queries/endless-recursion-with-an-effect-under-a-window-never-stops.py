"""A LIMIT does not end an endless recursion through `lead`, if `nextval` is called beneath that or the count is a subquery.

Cause: crates/dispatch/src/row_by_row runs beside the plan, so it may have no effect. A computed LIMIT is a filter, at which it cannot stop.
"""

import rig

NATURALS = "WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r)"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE SEQUENCE s; SET statement_timeout = '10s'")
    for query in ("SELECT lead(nextval('s')) OVER () FROM r LIMIT 1", "SELECT lead(n) OVER () FROM r LIMIT (SELECT 1)"):
        if (got := rig.attempt(db, f"{NATURALS} {query}")) not in ([(2,)], "0A000"):
            rig.verdict(True, f"{query} gave {got}")
    rig.verdict(False, "every recursion ended")
