"""The leader's host is lost while the other two coordinators' disks take a second for each flush.

A read that arrives meanwhile should wait and be answered, and a transaction that has written should go on. Instead both got 57P03
after six seconds. And no leader was ever elected, since each election was undone by the next before its votes had been flushed.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from _tracing import await_tracer
from rig import Cluster, attempt, verdict

CALLS = "fsync,fdatasync"

with Cluster(segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    standbys = cluster.processes(role="standby")
    reader, writer = (cluster.connect(on=standby["host"]) for standby in standbys)
    writer.execute("CREATE TABLE t (a int)")
    writer.execute("BEGIN")
    writer.execute("INSERT INTO t VALUES (1)")
    leader = cluster.processes(host=cluster.processes(role="coordinator")[0]["host"])
    pids = [f"--attach={standby['pid']}" for standby in standbys]
    disks = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", f"--trace={CALLS}", f"--inject={CALLS}:delay_enter=1100ms", *pids], stderr=subprocess.DEVNULL)
    for standby in standbys:
        await_tracer(standby)
    cluster.signal(leader)
    read, written = pool.submit(attempt, reader, "SELECT count(*) FROM t"), pool.submit(attempt, writer, "ALTER TABLE t ADD b int")
    outcomes = read.result(60), written.result(60)
    disks.kill()
    verdict(outcomes != ([(0,)], "ALTER TABLE"), f"the read and the write gave {outcomes}")
