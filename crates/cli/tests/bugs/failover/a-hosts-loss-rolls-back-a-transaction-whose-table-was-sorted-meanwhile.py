"""A transaction updates a few rows of a table with a declared order. The table is sorted again, and a host with no coordinator is lost.

The COMMIT must succeed, since nobody else changed its rows. It got 40001, "The table was sorted after the transaction began".
"""

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    writer, repeatable, loader = (cluster.connect() for _ in range(3))
    loader.execute("CREATE TABLE parcel (id int, weight int); CREATE INDEX parcel_id ON parcel (id); ALTER TABLE parcel CLUSTER ON parcel_id")
    # Each segment's order takes more than one page.
    loader.execute("INSERT INTO parcel SELECT i * 7919::bigint % 200000, 0 FROM generate_series(1, 200000) i")
    loader.execute("VACUUM parcel")
    writer.execute("BEGIN; UPDATE parcel SET weight = 1 WHERE id BETWEEN 10 AND 59")
    repeatable.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM parcel")
    loader.execute("INSERT INTO parcel SELECT 200000 - 2 * i, 2 FROM generate_series(1, 100000) i")
    loader.execute("VACUUM parcel")
    cluster.signal(cluster.processes(host="h3"))
    outcomes = [rig.attempt(writer, "COMMIT"), rig.attempt(repeatable, "DELETE FROM parcel WHERE id >= 199900"), rig.attempt(repeatable, "COMMIT")]
    counts = "count(*) FILTER (WHERE weight = 0), count(*) FILTER (WHERE weight = 1), count(*) FILTER (WHERE weight = 2)"
    stale = "count(*) FILTER (WHERE weight = 0 AND (id BETWEEN 10 AND 59 OR id >= 199900))"
    rows = rig.attempt(loader, f"SELECT {counts}, {stale} FROM parcel")
    rig.verdict(outcomes != ["COMMIT", "DELETE 100", "COMMIT"] or rows != [(199850, 50, 100000, 0)], f"the statements gave {outcomes}, and left {rows}")
