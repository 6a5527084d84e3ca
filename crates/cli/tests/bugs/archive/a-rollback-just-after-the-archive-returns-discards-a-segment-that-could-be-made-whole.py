"""Both homes of a segment are destroyed while the archive is unmounted. A stand-in has the last commits, and the archive has the older files.

A rollback must be refused while the archive is away, and also just after it has returned. The segment then comes back with every commit.
"""

import rig
from _lost_segments import ENTRIES, archive_held, archived_cluster, expect_back, lose_homes_in_turn, points, run, until


def refusal():
    done = cluster.command("rollback", "--accept-loss")
    if done.stdout:
        rig.verdict(True, f"the rollback began: {done.stdout}")
    return done.stderr


with archived_cluster(hosts=5) as cluster:
    run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "VACUUM entry", "CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    with archive_held(cluster):
        with points.holding("backfill"):
            unmounted = cluster.archive.rename(cluster.archive.with_name("unmounted"))
            lose_homes_in_turn(cluster, lambda: run(cluster, "INSERT INTO payment SELECT generate_series(1, 1000)"))
            until("the rollback was refused for want of the archive", lambda: "there is no archive at" in refusal())
            unmounted.rename(cluster.archive)
            until("the copies were seen to be filling", lambda: "may become whole" in refusal())
        expect_back(cluster, "SELECT (SELECT count(*) FROM entry WHERE memo = md5(id::text)), count(*) FROM payment", [(60000, 1000)])
    rig.verdict(False, "every commit came back")
