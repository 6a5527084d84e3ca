"""A query string of several statements is one transaction, so PostgreSQL allows LOCK TABLE and DECLARE in it. Here they gave 25P01.

Cause: both asked for a transaction that BEGIN had begun.
"""

import _wire
import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = _wire.Client(cluster)
    client.exchange(_wire.query("CREATE TABLE t (n int); CREATE INDEX i ON t (n); CLUSTER t USING i"))
    wrong = []
    for sql, expected in [
        ("LOCK t; INSERT INTO t VALUES (1), (2); SELECT count(*) FROM t", ["2"]),
        ("DECLARE c CURSOR FOR SELECT n FROM t ORDER BY n; FETCH c; CLUSTER t; FETCH c", ["1", "2"]),
        ("FETCH c", ["34000"]),
        ("LOCK t; DELETE FROM t; SELECT 1 / count(*) FROM t", ["22012"]),
        ("LOCK t; VACUUM t", ["25001"]),
        ("DECLARE c CURSOR FOR TABLE t; DISCARD ALL; FETCH c", ["25001"]),
        ("LOCK t; SAVEPOINT s", ["25P01"]),
        ("LOCK t", ["25P01"]),
        ("DECLARE c CURSOR FOR TABLE t", ["25P01"]),
        ("SELECT count(*) FROM t", ["2"]),
    ]:
        if (got := client.exchange(_wire.query(sql))) != expected:
            wrong.append(f"{sql}: {got}")
    if (got := rig.attempt(cluster.connect(options="-c lock_timeout=10s"), "TRUNCATE t")) != "TRUNCATE TABLE":
        wrong.append(f"another session's TRUNCATE: {got}")
    rig.verdict(wrong, "; ".join(wrong) or "they last until the string ends")
