"""An idle transaction that has exported its snapshot makes others' small commits fail. It should be released, and still be imported.

Promise: the statement at fault is the one that fails, and "an imported snapshot is the exported one" (P14).
Cause: an export (crates/leader/src/exports.rs) had a pin that nothing could release.
"""

import rig
from _small_commits import cluster_with_a_feed, failures_of_small_commits

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"

with cluster_with_a_feed() as cluster:
    exporter = cluster.connect(on="h0")
    exporter.execute(BEGIN)
    [(name,)] = exporter.execute("SELECT pg_export_snapshot()").fetchall()
    failures = failures_of_small_commits(cluster)
    importers = [cluster.connect(on=host) for host in ("h0", "h1")]
    for importer in importers:
        importer.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{name}'")
    counts = [rig.attempt(session, "SELECT count(*) FROM feed") for session in [exporter, *importers]]
    rig.verdict(failures or counts != [[(20,)]] * 3, f"writers get {failures or 'no error'}, and the snapshot's readers {counts}")
