"""A table of many partitions with small files is dropped while a snapshot can still see it. No newer table's small files are then merged.
Cause: a primary reported the first 16 storages that wanted merging, and the leader passes over dropped ones (crates/segment/src/upkeep.rs).
"""

import time

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, report = cluster.connect(), cluster.connect()
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
    db.execute("BEGIN; CREATE TABLE old (k int, day int) DISTRIBUTED BY (k) PARTITION BY RANGE (day) (START (0) END (200) EVERY (1))")
    db.execute("INSERT INTO old SELECT 1, generate_series(0, 199);" * 20 + "COMMIT; DROP TABLE old")
    db.execute("CREATE TABLE new (k int, x text) DISTRIBUTED BY (k)")
    db.execute("INSERT INTO new SELECT 1, md5(random()::text) FROM generate_series(1, 6000);" * 20)
    [(segment,)] = rig.attempt(db, "SELECT DISTINCT gp_segment_id FROM new")

    def is_merged():
        return any(file.stat().st_size > 500_000 for file in cluster.dir.glob(f"*/segment-{segment}/files/*"))

    deadline = time.monotonic() + 30
    while not is_merged() and time.monotonic() < deadline:
        time.sleep(0.5)
    rig.verdict(not is_merged(), f"the newer table was {'' if is_merged() else 'not '}merged")
