"""A segment is destroyed while another is still sending a load to a slow bucket, and `rollback` is begun before that has ended. The round goes on, and `backup` says that the archive
has the load. A follower shows it. The rollback then drops it all the same, and the follower goes back.

Promise: docs/backup.md: a rollback takes the cluster "to the end of its archive". docs/second-site.md: a follower "never goes back".
Cause: Leader::run_round in crates/coordinator/src/archiving.rs asks `is_rolling_back` only as it begins, and Leader::begin_restore neither awaits nor ends the round that is under way.
Control: with CONTROL=1 the rollback is begun after the round has ended.
"""

import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import _bucket
import rig

ARCHIVE, COUNT = "s3://lake/archive", "SELECT count(*) FROM payment"
LOAD = "INSERT INTO payment SELECT id, md5(id::text) FROM generate_series(1, 30000) AS id"
may_write, may_read, is_writing, is_reading = (threading.Event() for _ in range(4))


def serve(request, start_reply):
    method, path = request["REQUEST_METHOD"], request["PATH_INFO"]
    if method == "PUT" and "/files/0/" in path:
        may_write.wait()
    if method == "GET" and "/files/1/" in path and not may_read.is_set() and not is_reading.is_set():
        is_reading.set()
        may_read.wait()
    reply = _bucket.moto(request, start_reply)
    if method == "PUT" and "/manifests/" in path and path.rpartition("/")[2].startswith("1-") and not may_write.is_set():
        is_writing.set()
    return reply


may_write.set()
may_read.set()
_bucket.start(serve)
with (
    rig.Cluster("--archive", ARCHIVE, hosts=3, segments_per_host=1, env=_bucket.AWS) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000, env=_bucket.AWS) as second,
    ThreadPoolExecutor() as pool,
):

    def followed():
        second.command("restore", "--from", ARCHIVE, "--follow").check_returncode()
        return rig.attempt(second.connect(), COUNT)

    first.connect().execute(f"CREATE TABLE payment (id int, note text) DISTRIBUTED BY (id); {LOAD}")
    first.command("backup").check_returncode()
    followed()

    may_write.clear()
    first.connect().execute(LOAD)
    backup = pool.submit(first.command, "backup")
    is_writing.wait(60)
    copies = first.processes(segment=1)
    first.signal(copies, signal.SIGSTOP)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    first.signal(copies)
    if "CONTROL" in os.environ:
        may_write.set()
        backup.result()
        followed()
    may_read.clear()
    rollback = pool.submit(rig.processes.wait_for, lambda: first.command("rollback", "--accept-loss").returncode == 0, 240, every=0.5)
    # A rollback that waits for the round reads nothing yet, and the follower must not be held in its place.
    if not is_reading.wait(120):
        may_read.set()
    may_write.set()
    said, before = backup.result(), followed()
    may_read.set()
    if not rollback.result():
        rig.undecided("the rollback was refused")
    first.command("backup").check_returncode()
    after, left = followed(), rig.attempt(first.connect(), COUNT)
    is_lost = said.returncode == 0 and left != [(60000,)]
    rig.verdict(is_lost or after < before, f"`backup` said: {said.stdout}{said.stderr}The cluster has {left}. The follower showed {before}, and then {after}")
