"""EXPLAIN of a grouped percentile prints the commonest values of its key, as in "Filter: event.account = 987654321". It does so for rows that a policy hides, and for a column that a view hides.

Promise: docs/row-security.md and docs/security.md: policies leak nothing by statistics or EXPLAIN, and a view hides columns safely.
Cause: `Session::explain` in crates/session/src/session/explain.rs disables `common_key_window_split` for such a role, but not `common_key_group_split`, which builds the same filter.
Control: the role can read no row with that value, `pg_stats` shows her nothing, and EXPLAIN of a window over the same key does not print it.
"""

import rig

SECRET = "987654321"
MEDIAN = "percentile_disc(0.5) WITHIN GROUP (ORDER BY amount)"


def leaks(connection, query):
    return [line.strip() for (line,) in connection.execute(f"EXPLAIN {query}") if SECRET in line]


with rig.Cluster() as cluster:
    admin = cluster.connect()
    admin.execute(f"""
        CREATE USER ann;
        CREATE TABLE event (id int, depot int, account bigint, amount int) DISTRIBUTED BY (id);
        INSERT INTO event SELECT n, n % 2, CASE WHEN n % 2 = 0 THEN {SECRET} ELSE n END, n % 101 FROM generate_series(1, 1500000) n;
        CREATE VIEW anonymous AS SELECT {MEDIAN} FROM event GROUP BY account;
        ALTER TABLE event ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON event USING (depot = 1);
        GRANT SELECT ON event, anonymous TO ann""")
    admin.execute("ANALYZE event")
    ann = cluster.connect(user="ann")
    direct = [f"SELECT id FROM event WHERE account = {SECRET}", "SELECT attname FROM pg_stats WHERE tablename = 'event'"]
    if any(rig.attempt(ann, query) for query in direct) or leaks(ann, "SELECT rank() OVER (PARTITION BY account ORDER BY id) FROM event"):
        rig.undecided("the controls fail")
    leaked = [leaks(ann, f"SELECT {MEDIAN} FROM event GROUP BY account"), leaks(ann, "SELECT * FROM anonymous")]
    rig.verdict(any(leaked), f"the plans under the policy and through the view show: {leaked}")
