"""`sale ASOF RIGHT JOIN rate USING (currency, at)`, and the same with FULL, silently match only equal times. DuckDB matches the nearest.

Promise: a statement that reads both ways, with answers that differ, is refused.
Cause: `as_of_join` (sql/src/syntax/dialect.rs) knows only inner and left joins, so `may_mean_as_of` stays unset.
Control: ASOF LEFT JOIN, which gets 42P09.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE sale AS SELECT 'EUR'::text AS currency, 5 AS at, 100 AS amount")
    db.execute("CREATE TABLE rate AS SELECT 'EUR'::text AS currency, 4 AS at, 11 AS factor")
    query = "SELECT sum(amount * factor) FROM sale ASOF {} JOIN rate USING (currency, at)"
    if rig.attempt(db, query.format("LEFT")) != "42P09":
        rig.undecided("the control fails")
    totals = {kind: rig.attempt(db, query.format(kind)) for kind in ("RIGHT", "FULL")}
    rig.verdict([(None,)] in totals.values(), f"totals, where the nearest rate gives 1100: {totals}")
