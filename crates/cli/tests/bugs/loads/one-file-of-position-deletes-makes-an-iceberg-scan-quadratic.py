"""One DELETE removes a tenth of the rows of an Iceberg table, and its writer puts all the positions of a partition in one file, as Spark does with `write.delete.granularity = partition`.
Every scan then takes the square of the rows: `count(*)` of 2 million takes about 2.5 s of processor time, and of 8 million 35 s, where the same deletes in a file for each data file take 2 s.
At that rate a partition of 200 million rows in 2,000 files would take over half an hour of processor time. The tables that Spark 3.5 writes so took 1.2 and 15 s by the clock.
"""

import tempfile

import rig  # First, so that a missing package is not taken for the bug.
import _iceberg
import numpy as np
import pyarrow as pa

ROWS_A_FILE, PATH_FIELD, POSITION_FIELD = 10_000, 2147483546, 2147483545
DELETED = np.arange(0, ROWS_A_FILE, 10)


def deletes(paths):
    rows = pa.table({"file_path": pa.array(paths).take(np.repeat(np.arange(len(paths)), len(DELETED))), "pos": np.tile(DELETED, len(paths))})
    bounds = {PATH_FIELD: (paths[0].encode(), paths[-1].encode())}
    return {"rows": _iceberg.with_ids(rows, [PATH_FIELD, POSITION_FIELD]), "has_positions": True, "bounds": bounds, "row_group_size": 20_000}


def seconds(count, is_one_file):
    name = f"t{count}_{int(is_one_file)}"
    paths = [f"{folder}/{name}/data/{number:05}.parquet" for number in range(1, count + 1)]
    data = [{"rows": _iceberg.with_ids(pa.table({"id": np.arange(ROWS_A_FILE) % 100}), [1])}] * count
    _iceberg.write(f"{folder}/{name}", [("id", "long")], data + ([deletes(paths)] if is_one_file else [deletes([path]) for path in paths]))
    db.execute(f"CREATE EXTERNAL TABLE {name} (id bigint) LOCATION ('{name}') FORMAT 'iceberg'")
    before = rig.processes.processor_seconds(pids)
    if (seen := rig.attempt(db, f"SELECT count(*) FROM {name}")) != [(count * (ROWS_A_FILE - len(DELETED)),)]:
        rig.undecided(f"{name} gave {seen}")
    return round(rig.processes.processor_seconds(pids) - before, 1)


with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    pids = [process["pid"] for process in cluster.processes()]
    small, large, control = seconds(200, True), seconds(800, True), seconds(800, False)
    what = f"2 million rows took {small} s of processor time, and 8 million {large} s; with a delete file for each data file, {control} s"
    rig.verdict(large > 8 * small and large > 5 * control, what)
