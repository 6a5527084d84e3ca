"""A primary's disk fails every read, while its mirror's host is down. Both copies are down, and no data is known to be lost.

A query should be refused with 57P03, naming the segment, and be answered once either is back. It got XX001, which says that data is damaged.
"""

import subprocess
from pathlib import Path

from _tracing import await_tracer
from rig import Cluster, attempt, missed, verdict

QUERY = "SELECT count(*) FROM t WHERE m LIKE '%'  || right(m, 1)"

with Cluster(segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE t AS SELECT i, md5(i::text) m FROM generate_series(1, 400000) g(i)")
    [mirror] = cluster.processes(host="h3", role="mirror")
    [primary] = cluster.processes(segment=mirror["segment"], role="primary")
    doomed = cluster.processes(host="h3")
    files = [f"--trace-path={path}" for path in Path(primary["dir"]).glob("files/*")]
    disk = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", "--trace=pread64", "--inject=pread64:error=EIO", *files, f"--attach={primary['pid']}"], stderr=subprocess.DEVNULL)
    await_tracer(primary)
    cluster.signal(doomed)
    got = attempt(session, QUERY)
    disk.kill()
    disk.wait()
    if got == [(400000,)]:
        missed("strace could not attach, or the file was repaired first")
    cluster.up()
    later = attempt(cluster.connect(), QUERY)
    verdict(got != "57P03" or later != [(400000,)], f"a query got {got}, and {later} once the disk and the host were back")
