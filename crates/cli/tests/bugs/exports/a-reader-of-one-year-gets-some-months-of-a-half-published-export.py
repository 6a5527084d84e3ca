"""An export has PARTITION_BY (year, month), and a table or a load names one year's folder, as in `out/year=2025/`. While the export is published it gets
some of that year's months, with no error. If the coordinator dies then, it does so for good. A reader of `out/` rightly gets 55000. Needs moto.
"""

import threading
import time

import rig  # First, so that a missing package is not taken for the bug.
import _bucket

ROWS, EARLY_MONTHS = 1200, 5
copied = threading.Semaphore(0)


def serve(request, respond):
    if "HTTP_X_AMZ_COPY_SOURCE" not in request:
        return _bucket.moto(request, respond)
    if int(request["PATH_INFO"].partition("month=")[2].partition("/")[0]) > EARLY_MONTHS:
        time.sleep(600)
    reply = list(_bucket.moto(request, respond))
    copied.release()
    return reply


def count(table):
    outcome = rig.attempt(reader, f"SELECT count(*) FROM {table} WHERE year = 2025")
    return outcome if isinstance(outcome, str) else outcome[0][0]


def is_partial(seen):
    return isinstance(seen, int) and 0 < seen < ROWS


_bucket.start(serve)
with rig.Cluster("--bucket", "lake", hosts=3, segments_per_host=1, env=_bucket.AWS) as cluster:
    standby = cluster.processes(role="standby")[0]
    reader = cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    reader.execute(f"""
        CREATE TABLE source AS SELECT id, 2025 AS year, id % 12 + 1 AS month FROM generate_series(1, {ROWS}) id;
        CREATE TABLE loaded (LIKE source);
        CREATE EXTERNAL TABLE whole (LIKE source) LOCATION ('s3://lake/out/') FORMAT 'parquet';
        CREATE EXTERNAL TABLE one_year (LIKE source) LOCATION ('s3://lake/out/year=2025/') FORMAT 'parquet'""")
    export = "COPY source TO 's3://lake/out/' (FORMAT parquet, PARTITION_BY (year, month))"
    threading.Thread(target=rig.attempt, args=(cluster.connect(on=standby["host"]), export), daemon=True).start()
    if not all(copied.acquire(timeout=30) for _ in range(EARLY_MONTHS)):
        rig.undecided("the export published too few files")
    control, seen = [count("whole")], [count("one_year")]
    cluster.signal([standby])
    control.append(count("whole"))
    seen.append(count("one_year"))
    rig.attempt(reader, "COPY loaded FROM 's3://lake/out/year=2025/' (FORMAT parquet)")
    seen.append(count("loaded"))
    if any(map(is_partial, control)):
        rig.undecided(f"a reader of the root got {control}")
    what = f"of {ROWS} rows, a reader of the year got {seen[0]} during the move and {seen[1]} after the coordinator's death, and a load took {seen[2]}"
    rig.verdict(any(map(is_partial, seen)), f"{what}; a reader of the root got {control}")
