"""The store leaves one upload of 100 KB unanswered, and serves every other request at once. Nothing is archived for three minutes,
and `status` shows no error meanwhile.

Promise: the archive lags by about ten seconds, and losing the site costs at most a minute's commits (docs/backup.md, docs/second-site.md).
Cause: `Archive::transfer` (archive/src/objects.rs) gives any request of 16 KiB or more 180 s, whatever its size and whether or not it makes progress.
Each timeout quadruples that, and only a quick transfer of a whole 5 MiB takes it back.
Control: with CONTROL set, every upload is answered.
"""

import os
import threading

import _bucket
import rig

is_armed, has_ended = threading.Event(), threading.Event()
only_one = threading.Lock()


def serve(request, respond):
    if is_armed.is_set() and request["REQUEST_METHOD"] == "PUT" and "/files/" in request["PATH_INFO"] and only_one.acquire(blocking=False):
        request["wsgi.input"].read(int(request["CONTENT_LENGTH"]))
        has_ended.wait()
        respond("503 Service Unavailable", [])
        return []
    return _bucket.moto(request, respond)


_bucket.start(serve)
with rig.Cluster("--archive", "s3://lake/a", hosts=2, segments_per_host=1, env=_bucket.AWS) as cluster:
    cluster.command("backup").check_returncode()
    if "CONTROL" not in os.environ:
        is_armed.set()
    cluster.connect().execute("CREATE TABLE payment AS SELECT id, md5(id::text) FROM generate_series(1, 12000) AS id")
    has_caught_up = rig.processes.wait_for(lambda: cluster.command("backup", "--timeout", "10").returncode == 0, 100, every=1)
    archive = cluster.status()["archive"]
    has_ended.set()
if is_armed.is_set() and not only_one.locked():
    rig.undecided("no data file was uploaded")
rig.verdict(not has_caught_up, f"the archive lags by {archive['lag_seconds']} s, and its error is {archive.get('error')}")
