"""An export under an advisory lock has begun to move its 40 files into place in a slow bucket when its standby is paused, and the leader frees the lock. Another session takes it.
The first goes on moving files, writes `_SUCCESS`, and only then is ended, with 57P01. A pause of the standby is enough: the leader need not be lost.
"""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

AT_ONCE = 16
is_moving, may_move, copies = threading.Event(), threading.Event(), []


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" in request:
        copies.append(request["PATH_INFO"])
        is_moving.set()
        may_move.wait(300)
    return _bucket.moto(request, respond)


s3 = _bucket.start(serve)
with rig.Cluster("--bucket", "lake", segments_per_host=1, env=_bucket.AWS) as cluster, ThreadPoolExecutor() as pool:
    host = cluster.processes(role="standby")[0]["host"]
    standby = cluster.processes(role="standby", host=host)
    first, second = cluster.connect(on=host), cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])

    def takes_lock():
        return rig.attempt(second, "SELECT pg_try_advisory_lock(1)") == [(True,)]

    first.execute("SELECT pg_advisory_lock(1)")
    export = pool.submit(rig.attempt, first, "COPY (SELECT g, g % 40 AS day FROM generate_series(1, 1000) g) TO 's3://lake/night/' (FORMAT csv, PARTITION_BY (day))")
    try:
        if not is_moving.wait(120) or takes_lock():
            rig.undecided("the export did not begin to move its files under its lock")
        cluster.signal(standby, signal.SIGSTOP)
        has_lock = rig.processes.wait_for(takes_lock, 120, every=0.1)
        cluster.signal(standby, signal.SIGCONT)
    finally:
        may_move.set()
    if not has_lock:
        rig.undecided("the lock did not change hands")
    answer = export.result(200)
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="lake", Prefix="night/").get("Contents", [])]
    markers = [key for key in keys if "_SUCCESS" in key or "_manifest" in key]
    files = [key for key in keys if "/part-" in key]
    # Only the copies that were under way may still be made.
    is_stopped = len(set(copies)) <= AT_ONCE and not markers and (answer == "08007" or answer == "57P01" and not files)
    rig.verdict(not is_stopped, f"the export gave {answer} after {len(set(copies))} copies, and left {markers} and {len(files)} files")
