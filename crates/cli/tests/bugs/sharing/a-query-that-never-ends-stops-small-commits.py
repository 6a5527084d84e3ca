"""A query or cursor that never ends keeps every file that is replaced after it began. When a segment can track no more, others' statements fail.

Promise: the statement at fault is the one that fails.
Cause: a running statement's pin (crates/coordinator/src/snapshot.rs) was never released, and nothing cancelled it.
Control: with CONTROL=1 the query ends at once.
"""

import os

import rig
from _small_commits import cluster_with_a_feed, failures_of_small_commits

with cluster_with_a_feed() as cluster:
    reader = cluster.connect()
    reader.pgconn.send_query(f"SELECT count(*) FROM feed, pg_sleep({0 if 'CONTROL' in os.environ else 3600})".encode())
    # A writer that is refused memory waits for a second chance, behind the reader.
    failures = failures_of_small_commits(cluster, timeout="15s")
    cluster.signal(cluster.processes())
rig.verdict(failures, f"writers get {failures or 'no error'}")
