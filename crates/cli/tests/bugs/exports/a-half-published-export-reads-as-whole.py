"""A bucket stalls on all but the first file that an export puts in its folder, and then the export's coordinator dies.

A reader must see none of the export's rows or all of them, before and after that, and the export must count once when it is run again. Needs moto.
Cause: nothing told a reader how many files an export has.
"""

import threading
import time
from collections import defaultdict

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

first, published, is_stalling = defaultdict(threading.Lock), threading.Semaphore(0), True


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" not in request or not is_stalling:
        return _bucket.moto(request, respond)
    if not first[request["PATH_INFO"].rpartition("/")[0]].acquire(blocking=False):
        time.sleep(600)
    reply = list(_bucket.moto(request, respond))
    published.release()
    return reply


def counts():
    return [rig.attempt(reader, f"SELECT count(*) FROM {table}") for table in ("march", "feed")]


_bucket.start(serve)
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    standby = cluster.processes(role="standby")[0]
    reader = cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    reader.execute("""
        CREATE TABLE source AS SELECT id FROM generate_series(1, 9000) id DISTRIBUTED BY (id);
        CREATE EXTERNAL TABLE march (id int) LOCATION ('s3://lake/march') FORMAT 'csv';
        CREATE EXTERNAL TABLE feed (id int) LOCATION ('s3://lake/fe*/*.csv') FORMAT 'csv';
        CREATE WRITABLE EXTERNAL TABLE outgoing (id int) LOCATION ('s3://lake/feed') FORMAT 'csv'""")
    append = "INSERT INTO outgoing TABLE source"
    is_stalling = False
    reader.execute(append)
    is_stalling = True
    for export in "COPY source TO 's3://lake/march/' CSV", append:
        threading.Thread(target=rig.attempt, args=(cluster.connect(on=standby["host"]), export), daemon=True).start()
        if not published.acquire(timeout=60):
            rig.undecided("the export published no file")
    seen = [counts()]
    cluster.signal([standby])
    is_stalling = False
    reader.execute(append)
    seen.append(counts())
    rig.verdict(seen != [["55000", [(9000,)]], ["55000", [(18000,)]]], f"the reader gets {seen}")
