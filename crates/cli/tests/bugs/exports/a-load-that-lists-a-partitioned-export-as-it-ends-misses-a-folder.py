"""An export to a bucket has PARTITION_BY ("Day"), and one of its copies is slow. A load lists the first page of keys without that file, and the last page after `_SUCCESS` has come.
It commits the other days, with no error. A column whose name begins with a capital or a digit sorts before the markers, and one in lower case after them, which is safe.
Here the store gives pages of four keys, where S3 would need over 1,000 folders. Needs moto.
"""

import threading

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

ROWS, DAYS = 900, 9
copied, is_listed, is_exported = threading.Semaphore(0), threading.Event(), threading.Event()
is_loading = False


def serve(request, respond):
    is_copy, query = "HTTP_X_AMZ_COPY_SOURCE" in request, request["QUERY_STRING"]
    if is_copy and "ay=0/" in request["PATH_INFO"]:
        is_listed.wait(30)
    is_page = is_loading and "list-type" in query and "_writing" not in query.partition("prefix=")[2].partition("&")[0]
    if is_page:
        request["QUERY_STRING"] += "&max-keys=4"
        if "continuation-token" in query:
            is_listed.set()
            is_exported.wait(30)
    reply = list(_bucket.moto(request, respond))
    if is_copy:
        copied.release()
    return reply


def load_beside_export(column):
    global is_loading
    is_listed.clear()
    is_exported.clear()
    while copied.acquire(blocking=False):
        pass
    db.execute(f'DROP TABLE IF EXISTS source, loaded; CREATE TABLE source AS SELECT id, id % {DAYS} AS "{column}" FROM generate_series(1, {ROWS}) id; CREATE TABLE loaded (LIKE source)')
    outcome = []

    def export():
        outcome.append(rig.attempt(writer, f"""COPY source TO 's3://lake/by{column}/' (FORMAT parquet, PARTITION_BY ("{column}"))"""))
        is_exported.set()

    thread = threading.Thread(target=export)
    thread.start()
    if not all(copied.acquire(timeout=30) for _ in range(DAYS - 1)):
        rig.undecided("the export published too few files")
    is_loading = True
    loaded = rig.attempt(db, f"COPY loaded FROM 's3://lake/by{column}/' (FORMAT parquet)")
    is_loading = False
    is_listed.set()
    thread.join()
    if outcome != [f"COPY {ROWS}"]:
        rig.undecided(f"the export gave {outcome}")
    return loaded


def is_partial(tag):
    return tag.startswith("COPY") and tag not in ("COPY 0", f"COPY {ROWS}")


_bucket.start(serve)
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    db, writer = cluster.connect(), cluster.connect()
    if is_partial(control := load_beside_export("day")):
        rig.undecided(f"with a name in lower case the load gave {control}")
    seen = load_beside_export("Day")
    rig.verdict(is_partial(seen), f'of an export of {ROWS} rows by "Day" the load gave {seen}; by day it gave {control}')
