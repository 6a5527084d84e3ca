"""A small LIMIT whose WHERE refuses most values of a sequence makes a round trip for each row, and takes hours on a large table.

Cause: crates/executor/src/operators/limit.rs cut every batch down to the rows that the limit still lacked.
"""

import rig

ROWS = 10_000_000
QUERY = f"SELECT g FROM (SELECT g, nextval('s') AS n FROM generate_series(1, {ROWS}) g) q WHERE n >= {ROWS} LIMIT 1"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE SEQUENCE s")
    db.execute("SET statement_timeout = '90s'")
    got = rig.attempt(db, QUERY)
    rig.verdict(got != [(ROWS,)], f"the query gave {got}")
