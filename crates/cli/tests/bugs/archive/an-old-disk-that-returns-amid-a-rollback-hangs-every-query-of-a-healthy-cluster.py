"""A rollback has begun a lost segment anew, and the disks that were taken for destroyed are put back before that segment's first commit.

The old copies must count as behind: they show none of their rows, and the segment takes commits. The archive has no rows of it, so the rollback itself writes nothing there.
"""

import shutil

import rig
from _lost_segments import archive_held, archived_cluster, expect_back, replace_folders, run, until


def aside(folder):
    return cluster.archive.with_name(folder.parent.name)


def put_back(folder):
    shutil.rmtree(folder)
    aside(folder).rename(folder)


with archived_cluster() as cluster:
    run(cluster, "CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    with archive_held(cluster):
        run(cluster, "INSERT INTO payment SELECT generate_series(1, 100)")
        replace_folders(cluster, 1, lambda folder: shutil.move(folder, aside(folder)))
    until("the cluster was rolled back", lambda: cluster.command("rollback", "--accept-loss").returncode == 0)
    replace_folders(cluster, 1, put_back)
    expect_back(cluster, "SELECT count(*) FROM payment WHERE random() < 2", [(0,)])
    count = run(cluster, "INSERT INTO payment SELECT generate_series(1, 50)", "SELECT count(*) FROM payment")
    rig.verdict(count != [(50,)], f"after 50 rows were inserted, the count is {count}")
