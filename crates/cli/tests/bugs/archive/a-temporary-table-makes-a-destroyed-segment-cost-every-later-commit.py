"""A session fills a temporary table, and both copies of a segment are destroyed before the next record. The archive has every lasting row of that segment.

It must be rebuilt with no rollback. The temporary table must not look empty to an open transaction, and the archive must go on with no gap.
"""

import rig
from _lost_segments import archive_held, archived_cluster, expect_back, replace_folders, restored, run

COUNT = "SELECT count(*) FROM payment WHERE random() < 2"

with archived_cluster() as cluster:
    run(cluster, "CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)", "VACUUM payment")
    [(elsewhere,)] = run(cluster, "SELECT min(id) FROM payment WHERE gp_segment_id = 0")
    with archive_held(cluster):
        analyst = cluster.connect()
        analyst.execute("CREATE TEMPORARY TABLE scratch AS SELECT generate_series(1, 100) AS n DISTRIBUTED BY (n)")
        analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET statement_timeout = '2s'; SELECT 1")
        replace_folders(cluster, 1)
        run(cluster, f"INSERT INTO payment VALUES ({elsewhere})")
        expect_back(cluster, COUNT, [(101,)])
        if isinstance(left := rig.attempt(analyst, "SELECT count(*) FROM scratch"), list):
            rig.verdict(True, f"the temporary table gives {left}")
        run(cluster, "DELETE FROM payment WHERE id > 90", "INSERT INTO payment SELECT generate_series(201, 300)")
    rows = restored(cluster, COUNT)
    gaps = cluster.status()["archive"]["gaps"]
    rig.verdict(rows != [(191,)] or gaps, f"a restore gives {rows}, and the archive has {gaps} gaps")
