"""Every folder of a partitioned export is deleted and written anew, one by one, as a job that overwrites partitions does. The old `_manifest-TOKEN` stays.
The whole table reads rightly, and so does a condition that prunes nothing, so `WHERE day = 1` must not give 55000 for a file of the old export.

Promise: a query that works without pruning works with it.
Control: the same rows, asked for by a condition that prunes no folder.
"""

import shutil
import tempfile

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("COPY (SELECT id, id % 2 AS day FROM generate_series(1, 4) id) TO 'out/' (FORMAT csv, PARTITION_BY (day))")
    db.execute("CREATE EXTERNAL TABLE scan (id int, day int) LOCATION ('out') FORMAT 'csv'")
    for day in 0, 1:
        shutil.rmtree(f"{folder}/out/day={day}")
        db.execute(f"COPY (SELECT {day} + 10) TO 'out/day={day}/' (FORMAT csv)")
    unpruned = rig.attempt(db, "SELECT * FROM scan WHERE day = 1 OR id < 0")
    if unpruned not in ([(11, 1)], "55000"):
        rig.undecided(f"without pruning the query gave {unpruned}")
    pruned = rig.attempt(db, "SELECT * FROM scan WHERE day = 1")
    rig.verdict(pruned != unpruned, f"with pruning the query gave {pruned}, and without it {unpruned}")
