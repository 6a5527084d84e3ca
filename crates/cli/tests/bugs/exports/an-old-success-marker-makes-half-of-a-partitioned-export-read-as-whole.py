"""An export with PARTITION_BY finds no rows, and so leaves only `_SUCCESS`. It is run again once the rows have come, and is accepted, since the folder counts as empty.
While that one is published, an external table and a COPY FROM give a part of its rows, with no error. If its coordinator dies, they do so for good,
and other programs find `_SUCCESS` beside a part of the files. A folder that was emptied by `rm -r day=*` is in the same state. Needs moto.
"""

import threading
import time

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

ROWS, DAYS, EARLY_DAYS = 900, 9, 4
copied = threading.Semaphore(0)


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" not in request:
        return _bucket.moto(request, respond)
    if int(request["PATH_INFO"].partition("day=")[2].partition("/")[0]) >= EARLY_DAYS:
        time.sleep(600)
    reply = list(_bucket.moto(request, respond))
    copied.release()
    return reply


def note_outcome(outcomes, writer, sql):
    outcomes.append(rig.attempt(writer, sql))


def count(folder):
    outcome = rig.attempt(reader, f"SELECT count(*) FROM {folder}")
    return outcome if isinstance(outcome, str) else outcome[0][0]


def is_partial(seen):
    return isinstance(seen, int) and 0 < seen < ROWS


s3 = _bucket.start(serve)
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    standby = cluster.processes(role="standby")[0]
    reader = cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    reader.execute("CREATE TABLE source (id int, day int)")
    export = "COPY source TO 's3://lake/{}/' (FORMAT parquet, PARTITION_BY (day))".format
    reader.execute(export("rerun"))
    reader.execute(f"INSERT INTO source SELECT id, id % {DAYS} FROM generate_series(1, {ROWS}) id")
    seen = {}
    for folder in "fresh", "rerun":
        reader.execute(f"CREATE EXTERNAL TABLE {folder} (LIKE source) LOCATION ('s3://lake/{folder}/') FORMAT 'parquet'")
        outcome = []
        writer = cluster.connect(on=standby["host"])
        threading.Thread(target=note_outcome, args=(outcome, writer, export(folder)), daemon=True).start()
        if not all(copied.acquire(timeout=20) for _ in range(EARLY_DAYS)):
            if folder == "rerun" and outcome == ["58P02"]:
                rig.verdict(False, "the folder with the old marker was refused")
            rig.undecided(f"the export to {folder} published too few files: {outcome}")
        seen[folder] = [count(folder)]
    cluster.signal([standby])
    for folder in seen:
        seen[folder].append(count(folder))
    if any(map(is_partial, seen["fresh"])):
        rig.undecided(f"a new folder gave {seen['fresh']}")
    has_marker = s3.list_objects_v2(Bucket="lake", Prefix="rerun/_SUCCESS")["KeyCount"] > 0
    what = f"of {ROWS} rows, during the move and after the coordinator's death, a new folder gave {seen['fresh']} and the reused one {seen['rerun']}"
    rig.verdict(any(map(is_partial, seen["rerun"])) or has_marker, f"{what}; it has _SUCCESS: {has_marker}")
