"""A job that holds an advisory lock runs VACUUM, behind another session's VACUUM of the same table. That one waits for an open UPDATE,
whose session asks for the advisory lock. All three wait for ever, and no deadlock is reported. In PostgreSQL neither VACUUM waits for the UPDATE.
Cause: crates/coordinator/src/compaction.rs, the turns of a table's compactions are kept by a lock manager of their own (Leader::compactions),
so the waits-for graph has no edge from the second VACUUM to the first.
"""

import threading
import time

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    first, job, writer = (cluster.connect() for _ in range(3))
    job.execute("CREATE TABLE t AS SELECT g AS id, 0 AS v FROM generate_series(1, 100) g")
    job.execute("SELECT pg_advisory_lock(1)")
    writer.execute("BEGIN; UPDATE t SET v = 1 WHERE id = 1")
    # The open UPDATE keeps the background from merging these.
    for _ in range(3):
        job.execute("INSERT INTO t SELECT g, 0 FROM generate_series(101, 200) g")
    work = [(first, "VACUUM t"), (job, "VACUUM t", "SELECT pg_advisory_unlock(1)"), (writer, "SELECT pg_advisory_xact_lock(1)", "COMMIT")]
    threads = [threading.Thread(target=lambda c=c, s=s: [rig.attempt(c, sql) for sql in s], daemon=True) for c, *s in work]
    for thread in threads:
        thread.start()
        time.sleep(5)
    for thread in threads:
        thread.join(8)
    stuck = sum(thread.is_alive() for thread in threads)
rig.verdict(stuck, f"{stuck} of the three sessions still wait")
