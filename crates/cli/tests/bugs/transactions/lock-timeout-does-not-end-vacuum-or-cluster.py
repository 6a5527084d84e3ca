"""VACUUM and CLUSTER wait for another session's open UPDATE of their table for as long as it stays open, whatever their lock_timeout.

In PostgreSQL the VACUUM does not wait at all, and the CLUSTER fails with 55P03. statement_timeout does end the wait.
Cause: crates/coordinator/src/compaction.rs, compact_once waits without limit, and the calls Compact and Cluster carry no patience.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    job, writer = cluster.connect(), cluster.connect()
    job.execute("CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 100) g")
    # The open UPDATE keeps the background from doing the VACUUM's work first.
    job.execute("SET lock_timeout = '100ms'; SET statement_timeout = '20s'")
    writer.execute("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
    for _ in range(3):
        job.execute("INSERT INTO t SELECT g, 0 FROM generate_series(101, 200) g")
    outcome = rig.attempt(job, "VACUUM t")
rig.verdict(outcome not in ("VACUUM", "55P03"), f"VACUUM gave {outcome}")
