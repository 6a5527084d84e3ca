#!/usr/bin/env python3
"""mixed_builds.py OLD NEW

Stops a rolling upgrade before its last coordinator, sends statements through the new leader, and finishes it. Exits with 10 if
a statement failed, or the coordinators then differ. It needs both programs, so it is not among the reproductions that the tests run.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "crates/cli/tests/bugs"))
import rig

OLD, NEW = (str(Path(name).resolve()) for name in sys.argv[1:])
TABLES = """CREATE TABLE charge (day int, kilos int, price int) DISTRIBUTED BY (day) PARTITION BY RANGE (day);
    CREATE TABLE march (day int, price int, kilos int) DISTRIBUTED BY (day);
    CREATE TABLE t (i bigint, k int UNIQUE) DISTRIBUTED RANDOMLY; INSERT INTO t SELECT i, i FROM generate_series(1, 100) i"""
WHILE_MIXED = [
    "SELECT stddev(i) FROM t",
    "INSERT INTO t SELECT i, i FROM generate_series(90, 110) i ON CONFLICT DO NOTHING",
    "ALTER TABLE charge ATTACH PARTITION march FOR VALUES FROM (0) TO (10)",
]


def drained(cluster, host, restarts):
    assert cluster.command("drain", "--host", host).returncode == 0
    if restarts:
        cluster.signal(cluster.processes(host=host))
        time.sleep(1)
        cluster.up()
    assert cluster.command("undrain", "--host", host).returncode == 0


rig.BINARY = OLD
with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute(TABLES)
    rig.BINARY = NEW
    last = cluster.processes(role="coordinator")[0]["host"]
    for host in sorted(["h0", "h1", "h2"], key=last.__eq__):
        drained(cluster, host, restarts=host != last)
    with cluster.connect(on=cluster.processes(role="coordinator")[0]["host"]) as db:
        outcomes = [rig.attempt(db, sql) for sql in WHILE_MIXED]
    assert cluster.command("upgrade").returncode == 0
    if outcomes[-1] == "55000":
        cluster.connect().execute(WHILE_MIXED[-1])
    for day in range(3):
        cluster.connect(on=f"h{day}").execute(f"INSERT INTO march VALUES ({day}, 100, 7)")
    stored = cluster.connect().execute("SELECT price, kilos FROM charge ORDER BY day").fetchall()
is_wrong = "XX001" in outcomes or stored != [(100, 7)] * 3
rig.verdict(is_wrong, f"while builds were mixed: {outcomes}; afterwards the same INSERT on each coordinator stored {stored}")
