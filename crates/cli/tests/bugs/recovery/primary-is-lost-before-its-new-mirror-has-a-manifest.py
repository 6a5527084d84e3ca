"""A new mirror takes commits while it is still fetching the manifest, and the primary's host is then lost for good. The old mirror has the manifest
and the new one has the later commits, so together they must make a whole copy. That needs the new one to take a manifest from before its epoch
(`Replica::wants_manifest_at`, crates/protocol/src/replica.rs). No build has lost these commits; this guards argument 7 of docs/protocol.md.
"""

import signal
import subprocess
import time

import psycopg
import rig

rig.need_own_network()

COLUMNS, TABLES, COMMITS = 1000, 640, 3


def ask(sql):
    try:
        with cluster.connect(options="-c statement_timeout=20s") as connection:
            return rig.attempt(connection, sql)
    except psycopg.Error:
        return "no connection"


subprocess.run("ip link set lo mtu 1500".split(), check=True)
with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    columns = ", ".join(f"c{n} bigint DEFAULT {n + 1}000000007" for n in range(COLUMNS))
    db.execute(f"CREATE TABLE wide (k int, day int, {columns}) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END ({TABLES}) EVERY (1))")
    for first in range(0, TABLES, 80):
        db.execute(f"INSERT INTO wide (k, day) SELECT 1, generate_series({first}, {first + 79})")
    db.execute("CREATE TABLE t AS SELECT 1 AS k, generate_series(1, 10) AS n DISTRIBUTED BY (k)")
    [(segment,)] = rig.attempt(db, "SELECT DISTINCT gp_segment_id FROM t")
    cluster.heal()
    [old_mirror] = cluster.processes(role="mirror", segment=segment)
    [primary] = cluster.processes(role="primary", segment=segment)
    doomed = cluster.processes(host=primary["host"])

    subprocess.run("tc qdisc add dev lo root tbf rate 3mbit burst 32kb latency 100ms".split(), check=True)
    manifests_taken = cluster.logs().count("took a manifest")
    cluster.signal([old_mirror], signal.SIGSTOP)
    deadline = time.monotonic() + 180
    for n in range(COMMITS):
        # So full a link can cost the leader its term. A write that is repeated finds no row if it had committed.
        while (answer := ask(f"UPDATE t SET n = n + 100 WHERE n = {n + 1}")) not in ("UPDATE 1", "UPDATE 0"):
            if time.monotonic() > deadline:
                rig.undecided(f"a write gave {answer}")
            time.sleep(0.2)
    cluster.signal(doomed)
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    remark = ", but the manifest had come first" if cluster.logs().count("took a manifest") > manifests_taken else ""
    time.sleep(6)
    cluster.signal([old_mirror], signal.SIGCONT)
    deadline = time.monotonic() + 60
    while isinstance(rows := ask("SELECT sum(n), count(*), (SELECT count(*) FROM wide) FROM t"), str) and time.monotonic() < deadline:
        time.sleep(1)
    rig.verdict(rows != [(55 + 100 * COMMITS, 10, TABLES)], f"the two mirrors together gave {rows}{remark}")
