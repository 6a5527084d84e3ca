"""Two connections take turns to export a snapshot, and each commits once the other has imported it. The leader's host is drained.

The drain should end. Instead each pause holds back the import for which the exporter waits, and runs out. Every other client waits as long.
"""

import threading
import time

import rig


def pass_snapshots_on():
    exporter, importer = cluster.connect(on=standby), cluster.connect(on=standby)
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    while True:
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        importer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
        exporter.execute("COMMIT")
        exporter, importer = importer, exporter
        has_begun.set()
        time.sleep(0.1)


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    has_begun = threading.Event()
    threading.Thread(target=pass_snapshots_on, daemon=True).start()
    if not has_begun.wait(60):
        rig.undecided("no snapshot was imported")
    drained = cluster.command("drain", "--host", leader, "--timeout", "15")
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}: {drained.stderr.strip()[-120:]}")
