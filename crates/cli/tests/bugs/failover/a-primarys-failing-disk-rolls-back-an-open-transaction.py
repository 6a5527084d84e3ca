"""A transaction has written to every segment. Then one primary's disk begins to fail every flush, and the client commits.

The mirror has the transaction, so the COMMIT should succeed, as it does if that primary is killed. It got 40001.
"""

import subprocess

from _tracing import await_tracer
from rig import Cluster, attempt, verdict

with Cluster(segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE t (n int) DISTRIBUTED BY (n)")
    session.execute("BEGIN")
    session.execute("INSERT INTO t SELECT generate_series(1, 100)")
    [primary] = cluster.processes(host="h3", role="primary")
    calls = "fsync,fdatasync"
    with subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", f"--trace={calls}", f"--inject={calls}:error=EIO", f"--attach={primary['pid']}"]) as disk:
        try:
            await_tracer(primary)
            got = attempt(session, "COMMIT")
        finally:
            disk.kill()
    stored = attempt(session, "SELECT count(*), sum(n) FROM t")
    verdict(got != "COMMIT" or stored != [(100, 5050)], f"COMMIT gave {got}, and the table has {stored}")
