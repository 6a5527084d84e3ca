"""Numerics under 1e-38 pass for equal in a comparison of columns, a difference that is not shown, and a variance.

A result must be PostgreSQL's value, or fail with 22003. Cause: such values all go on as 1e-38.
"""

import rig

QUERIES = [
    "WITH s AS (SELECT exp(-age) AS weight FROM visit) SELECT count(*) FROM s WHERE weight = (SELECT max(weight) FROM s)",
    "SELECT count(*) FROM visit WHERE exp(-age) - exp(-age - 1) > 0",
    "SELECT sign(variance(exp(-age))) FROM visit",
    "SELECT count(*) FROM visit WHERE sqrt(exp(-age)) < 1e-20",
]

with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours, wrong = rig.psycopg.connect(dsn), cluster.connect(), 0
    for connection in theirs, ours:
        connection.execute("CREATE TABLE visit AS SELECT g * 1.5::numeric AS age FROM generate_series(70, 75) g")
    for query in QUERIES:
        expected, got = rig.attempt(theirs, query), rig.attempt(ours, query)
        if got not in (expected, "22003"):
            wrong += 1
            print(f"{query} gives {got}, and not {expected}")
    rig.verdict(wrong, f"{wrong} of {len(QUERIES)} results differ from PostgreSQL's")
