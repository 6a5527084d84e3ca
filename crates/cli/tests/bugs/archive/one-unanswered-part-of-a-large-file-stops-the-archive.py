"""The store leaves one part of a large file unanswered, and serves every other request at once. Nothing is archived for three minutes.

Promise: the archive lags by about ten seconds, and losing the site costs at most a minute's commits (docs/backup.md, docs/second-site.md).
Cause: a part may take 180 s, and nothing else is tried meanwhile.
"""

import threading

import _bucket
import rig

has_ended, only_one = threading.Event(), threading.Lock()


def serve(request, respond):
    if "partNumber" in request["QUERY_STRING"] and only_one.acquire(blocking=False):
        request["wsgi.input"].read(int(request["CONTENT_LENGTH"]))
        has_ended.wait()
        respond("503 Service Unavailable", [])
        return []
    return _bucket.moto(request, respond)


_bucket.start(serve)
with rig.Cluster("--archive", "s3://lake/a", hosts=2, segments_per_host=1, env=_bucket.AWS) as cluster:
    cluster.connect().execute("CREATE TABLE payment AS SELECT id, md5(id::text) FROM generate_series(1, 1200000) AS id")
    has_caught_up = rig.processes.wait_for(lambda: cluster.command("backup", "--timeout", "10").returncode == 0, 100, every=1)
    has_ended.set()
if not only_one.locked():
    rig.undecided("no file was uploaded in parts")
rig.verdict(not has_caught_up, f"a backup succeeded: {has_caught_up}")
