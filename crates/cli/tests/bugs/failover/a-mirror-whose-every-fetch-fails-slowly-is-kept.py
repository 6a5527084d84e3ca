"""A mirror comes back with an empty disk, and each attempt to fetch the manifest fails after two seconds. Commits go on.

It should be replaced, as one is whose attempts fail at once. Instead it took commits beside each attempt, so it never stalled, and the segment
stayed with one whole copy until 32 MiB of commits had come.
"""

import os
import shutil
import signal
import subprocess
import threading
import time

from _tracing import await_tracer
from rig import Cluster, attempt, missed, verdict


def write():
    while not has_ended.wait(0.2):
        attempt(db, "INSERT INTO t VALUES (1)")


with Cluster(segments_per_host=1) as cluster:
    db, has_ended = cluster.connect(), threading.Event()
    db.execute("CREATE TABLE t AS SELECT 1 AS k DISTRIBUTED BY (k)")
    [(segment,)] = attempt(db, "SELECT gp_segment_id FROM t")
    [primary], [mirror] = (cluster.processes(role=role, segment=segment) for role in ("primary", "mirror"))
    options = ["--trace=openat", "--inject=openat:error=EMFILE:delay_enter=2s", f"--trace-path={primary['dir']}/log", f"--attach={primary['pid']}"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", *options], stderr=subprocess.DEVNULL)
    await_tracer(primary)
    if tracer.poll() is not None:
        missed("strace could not attach")
    cluster.signal([mirror], signal.SIGSTOP)
    shutil.rmtree(mirror["dir"])
    os.kill(mirror["pid"], signal.SIGKILL)
    threading.Thread(target=write, daemon=True).start()
    hosts, deadline = set(), time.monotonic() + 60
    while not hosts - {mirror["host"]} and time.monotonic() < deadline:
        time.sleep(0.5)
        hosts |= {it["host"] for it in cluster.processes(role="mirror", segment=segment)}
    has_ended.set()
    tracer.kill()
    verdict(not hosts - {mirror["host"]}, f"the mirror was on {mirror['host']}, and has since been on {sorted(hosts)}")
