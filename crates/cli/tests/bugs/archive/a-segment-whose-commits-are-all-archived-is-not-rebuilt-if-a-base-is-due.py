"""Both copies of a segment are destroyed, and the archive has its last commit. After a gap the next record must be a base, which needs that segment.

The rebuild must not wait for that record, even if there are temporary tables to drop first.
"""

import rig
from _lost_segments import archived_cluster, expect_back, replace_folders, restored, run

COUNT = "SELECT count(*) FROM payment WHERE random() < 2"

with archived_cluster() as cluster:
    run(cluster, "CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)", "VACUUM payment")
    [(elsewhere,)] = run(cluster, "SELECT min(id) FROM payment WHERE gp_segment_id = 0")
    analyst = cluster.connect()
    analyst.execute("CREATE TEMPORARY TABLE scratch AS SELECT generate_series(1, 100) AS n DISTRIBUTED BY (n)")
    cluster.command("backup").check_returncode()
    cluster.command("archive stop").check_returncode()
    run(cluster, f"INSERT INTO payment VALUES ({elsewhere})")
    replace_folders(cluster, 1)
    cluster.command("archive set", "--to", cluster.archive).check_returncode()
    expect_back(cluster, COUNT, [(101,)])
    rows = restored(cluster, COUNT)
    rig.verdict(rows != [(101,)], f"a restore gives {rows}")
