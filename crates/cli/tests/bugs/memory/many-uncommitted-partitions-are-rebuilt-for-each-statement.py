"""Thirty transactions that have each made eight tables with ten years of daily partitions run a query at the same time.
Each statement's view has those partitions anew. The statements should answer or fail with 53200, within the cap, and every transaction
should still be able to roll back. Cause: crates/session/src/transaction.rs `Transaction::view_at` reserved nothing for the view's catalog.
"""

from concurrent.futures import ThreadPoolExecutor

import rig
from _caps import Watch

PARTITIONS = "PARTITION BY RANGE (b) (START (0) END (3650) EVERY (1))"


def define(session):
    session.execute("BEGIN")
    for n in range(8):
        session.execute(f"CREATE TEMP TABLE t{n} (a int, b int) DISTRIBUTED BY (a) {PARTITIONS}")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, Watch(cluster) as watch:
    sessions = [cluster.connect(on="h0") for _ in range(30)]
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(define, sessions))
    with ThreadPoolExecutor(len(sessions)) as pool:
        outcomes = set(pool.map(lambda session: str(rig.attempt(session, "SELECT pg_sleep(6)")), sessions))
    outcomes |= {rig.attempt(session, "ROLLBACK") for session in sessions}
    faults = watch.faults() + sorted(outcomes - {"[('',)]", "53200", "ROLLBACK"})
rig.verdict(faults, "; ".join(faults) or "every process stayed within its cap")
