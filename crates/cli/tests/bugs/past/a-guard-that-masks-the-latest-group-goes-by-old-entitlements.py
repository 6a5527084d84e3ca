"""A barrier view shows the latest day's pay only if that day is open. A closed day is added, but a clerk still reads the pay under ledgerline.as_of.

Promise: docs/undo.md: in the past a view runs as its caller, unless she has HISTORY on it.
Cause: the past lent the rights of a view's owner wherever no mask was recognized in its text.
Control: the same mask with no GROUP BY is refused.
"""

import rig

LATEST = "ORDER BY day DESC LIMIT 1"
MASK = "CASE WHEN is_open THEN pay END"
VIEWS = {
    "control": f"SELECT {MASK} FROM staff {LATEST}",
    "grouped": f"SELECT max({MASK}) FROM staff GROUP BY day {LATEST}",
    "filtered": f"SELECT max(pay) FILTER (WHERE is_open) FROM staff GROUP BY day {LATEST}",
    "joined": f"SELECT pay * one FROM staff LEFT JOIN (VALUES (true, 1)) yes (flag, one) ON flag = is_open {LATEST}",
    "separated": f"SELECT concat_ws(CASE WHEN is_open THEN '' END, pay) FROM staff {LATEST}",
    "keyed": f"SELECT jsonb_object_agg(dept, {MASK} ORDER BY day) FROM staff",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; CREATE TABLE staff AS SELECT 1 AS dept, 1 AS day, 777 AS pay, true AS is_open")
    for name, query in VIEWS.items():
        db.execute(f"CREATE VIEW {name} WITH (security_barrier) AS {query}; GRANT SELECT ON {name} TO clerk")
    db.execute("SELECT ledgerline.keep_snapshot('earlier')")
    db.execute("INSERT INTO staff VALUES (1, 2, 777, false)")
    clerk = cluster.connect(user="clerk")

    def showing():
        return [name for name in VIEWS if "777" in str(rig.attempt(clerk, f"TABLE {name}"))]

    today = showing()
    clerk.execute("SET ledgerline.as_of = 'earlier'")
    leaks = showing()
    if today or "control" in leaks:
        rig.undecided(f"a control shows the pay: {today}, {leaks}")
    rig.verdict(leaks, f"these views mask the pay today, and show it in the past: {leaks}")
