"""A bucket refuses to copy one file of an export with PARTITION_BY, so the export fails and takes back the files that it had published.
Meanwhile a reader of its folder gets a part of the rows, with no error, though the export never succeeded. If the coordinator dies meanwhile,
or the bucket also refuses a delete (08007), that part is read for good. The files are deleted one at a time, so with thousands of folders this takes minutes. Needs moto.
"""

import threading

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

ROWS = 900
is_deleting, may_delete = threading.Event(), threading.Event()


def serve(request, respond):
    path = request["PATH_INFO"]
    if "HTTP_X_AMZ_COPY_SOURCE" in request and ("day=8/" in path or "-00002-of-" in path):
        respond("403 Forbidden", [("Content-Length", "0")])
        return []
    reply = list(_bucket.moto(request, respond))
    # The reply to the first delete of a published file is late.
    if request["REQUEST_METHOD"] in ("DELETE", "POST") and b"/part-" in path.encode() + b"".join(reply):
        is_deleting.set()
        may_delete.wait(20)
    return reply


def read_while_undone(folder, options):
    is_deleting.clear()
    may_delete.clear()
    reader.execute(f"CREATE EXTERNAL TABLE {folder} (LIKE source) LOCATION ('s3://lake/{folder}/') FORMAT 'parquet'")
    outcome = []
    export = threading.Thread(target=lambda: outcome.append(rig.attempt(writer, f"COPY source TO 's3://lake/{folder}/' ({options})")))
    export.start()
    if not is_deleting.wait(30):
        rig.undecided(f"the export to {folder} deleted no file: {outcome}")
    seen = rig.attempt(reader, f"SELECT count(*) FROM {folder}")
    may_delete.set()
    export.join()
    return outcome[0], seen if isinstance(seen, str) else seen[0][0]


def is_partial(seen):
    return isinstance(seen, int) and 0 < seen < ROWS


_bucket.start(serve)
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    reader, writer = cluster.connect(), cluster.connect()
    reader.execute(f"CREATE TABLE source AS SELECT id, id % 9 AS day FROM generate_series(1, {ROWS}) id DISTRIBUTED BY (id)")
    _, control = read_while_undone("flat", "FORMAT parquet")
    if is_partial(control):
        rig.undecided(f"an export without PARTITION_BY gave {control} rows")
    outcome, seen = read_while_undone("by_day", "FORMAT parquet, PARTITION_BY (day)")
    rig.verdict(is_partial(seen), f"the export of {ROWS} rows gave {outcome}, and a reader meanwhile got {seen}; without PARTITION_BY it got {control}")
