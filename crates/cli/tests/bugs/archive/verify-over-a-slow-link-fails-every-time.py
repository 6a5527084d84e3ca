"""Over a steady link of 60 KB a second, `archive verify` fails after three minutes with "no answer within 180 s", though bytes never stopped coming. So does every later run.
A `restore` over such a link ends with the same error, and gives up all that it had fetched in that step.

Promise: docs/backup.md: `verify` "reads everything back", and a transfer "may take three minutes, and four times as long after each that takes more".
Cause: Archive::transfer in crates/archive/src/objects.rs raised the limit only in its own process, and nothing repeats a read. `verify` exited, and the next began at 180 s again.
Control: the same archive is verified at full speed.
"""

import os
import subprocess
import threading
import time

import _bucket
import rig

ARCHIVE, CHUNK, BYTES_PER_SECOND = "s3://lake/archive", 4096, 60_000
link, is_slow = threading.Lock(), threading.Event()


def serve(request, start_reply):
    body = b"".join(_bucket.moto(request, start_reply))
    for offset in range(0, len(body), CHUNK):
        if is_slow.is_set():
            with link:
                time.sleep(CHUNK / BYTES_PER_SECOND)
        yield body[offset : offset + CHUNK]


def verify():
    return subprocess.run([rig.BINARY, "archive", "verify", "--from", ARCHIVE], capture_output=True, text=True, env=os.environ | _bucket.AWS)


_bucket.start(serve)
with rig.Cluster("--archive", ARCHIVE, hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    cluster.connect().execute("CREATE TABLE t AS SELECT id, md5(id::text) FROM generate_series(1, 900000) AS id DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
if verify().returncode:
    rig.undecided("the control failed")
is_slow.set()
# Once the first limit has passed, the rest need not be awaited.
relief = threading.Timer(200, is_slow.clear)
relief.start()
slow = verify()
relief.cancel()
rig.verdict(slow.returncode, slow.stdout + slow.stderr)
