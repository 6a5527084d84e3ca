"""A rollback has begun a lost segment anew, and the disks that were taken for destroyed are put back before that segment's first commit.

The old copies must count as behind: they show none of their rows, and the segment takes commits. The archive has no rows of it, so the rollback itself writes nothing there.
"""

import rig
from _lost_segments import archive_held, archived_cluster, expect_back, run, take_disks_away, until

with archived_cluster() as cluster:
    run(cluster, "CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    with archive_held(cluster):
        run(cluster, "INSERT INTO payment SELECT generate_series(1, 100)")
        put_disks_back = take_disks_away(cluster, 1)
    until("the cluster was rolled back", lambda: cluster.command("rollback", "--accept-loss").returncode == 0)
    put_disks_back()
    expect_back(cluster, "SELECT count(*) FROM payment WHERE random() < 2", [(0,)])
    count = run(cluster, "INSERT INTO payment SELECT generate_series(1, 50)", "SELECT count(*) FROM payment")
    rig.verdict(count != [(50,)], f"after 50 rows were inserted, the count is {count}")
