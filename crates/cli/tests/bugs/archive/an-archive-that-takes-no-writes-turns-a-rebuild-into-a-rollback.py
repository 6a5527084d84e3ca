"""Both copies of a segment are destroyed while the archive can only be read. It has that segment's last commit, but lacks a later one of another segment.

The segment must be rebuilt with no further record, and no rollback may be offered meanwhile.
"""

import shutil
import signal
import threading

import _bucket
import rig

COUNT = "SELECT count(*) FROM payment WHERE random() < 2"
is_read_only = threading.Event()


def serve(request, respond):
    if is_read_only.is_set() and request["REQUEST_METHOD"] not in ("GET", "HEAD"):
        request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        respond("403 Forbidden", [("Content-Length", "0")])
        return []
    return _bucket.moto(request, respond)


def is_rebuilt():
    if "--accept-loss" in (offer := cluster.command("rollback")).stderr:
        rig.verdict(True, f"a rollback is offered: {offer.stdout}")
    with cluster.connect() as session:
        return rig.attempt(session, COUNT) == [(101,)]


_bucket.start(serve)
with rig.Cluster("--archive", "s3://lake/wh", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    (elsewhere,) = db.execute("SELECT min(id) FROM payment WHERE gp_segment_id = 2").fetchone()
    cluster.command("backup").check_returncode()
    is_read_only.set()
    db.execute(f"INSERT INTO payment VALUES ({elsewhere})")
    if cluster.command("backup").returncode == 0:
        rig.undecided("the archive still takes writes")
    copies = cluster.processes(segment=1)
    cluster.signal(copies, signal.SIGSTOP)
    rig.processes.wait_for(lambda: all(map(rig.has_stopped, copies)), 60)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    cluster.signal(copies)
    is_back = rig.processes.wait_for(is_rebuilt, 180, every=0.5)
    rig.verdict(not is_back, "all 101 rows are back" if is_back else "the segment is not rebuilt")
