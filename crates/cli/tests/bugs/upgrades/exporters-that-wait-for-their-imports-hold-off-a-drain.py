"""Two connections take turns to export a snapshot, and each commits once the other has imported it. The leader's host is drained.

One such client is on a standby, and another has a connection to the leader. The drain must end, and fail no transaction that has begun.
Cause: each pause waited for the exporter, and held back the import for which that waited. Every other client waited as long.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import rig

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"


def connect(host):
    """A pid names its coordinator. A standby that finds itself unfit forwards its clients."""
    while (session := cluster.connect(on=host)).info.backend_pid % 3 != int(host[1:]):
        session.close()
    return session


def pass_snapshots_on(hosts, has_begun):
    exporter, importer = (connect(host) for host in hosts)
    exporter.execute(BEGIN)
    while not has_ended.is_set():
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        try:
            importer.execute(BEGIN)
        except psycopg.OperationalError:
            if leader not in hosts:
                raise
            importer = connect(standby)
            importer.execute(BEGIN)
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert importer.execute("SELECT count(*) FROM t").fetchone() == (100,)
        exporter.execute("COMMIT")
        exporter, importer = importer, exporter
        has_begun.set()
        time.sleep(0.1)


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    cluster.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
    has_ended, beginnings = threading.Event(), {(standby, standby): threading.Event(), (leader, standby): threading.Event()}
    clients = [pool.submit(pass_snapshots_on, *client) for client in beginnings.items()]
    try:
        if not all(has_begun.wait(60) for has_begun in beginnings.values()):
            rig.undecided("no snapshot was imported")
        drained = cluster.command("drain", "--host", leader, "--timeout", "15")
    finally:
        has_ended.set()
    errors = [client.exception() for client in clients]
    rig.verdict(drained.returncode != 0 or any(errors), f"the drain exited with {drained.returncode}: {drained.stderr.strip()[-120:]}; the clients got {errors}")
