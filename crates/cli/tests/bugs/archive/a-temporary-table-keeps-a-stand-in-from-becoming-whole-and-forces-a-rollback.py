"""A segment's second home is destroyed before its stand-in has been filled. The stand-in has the later commits, and the archive the older files of the lasting tables.

The files that nobody has are of a temporary table, or of a table that was never archived and has been dropped. They must not force a rollback.
"""

import rig
from _lost_segments import ENTRIES, archive_held, archived_cluster, expect_back, lose_homes_in_turn, points, run, until

COUNTS = "SELECT (SELECT count(*) FROM entry WHERE memo = md5(id::text)), count(*) FROM payment"


def go_on():
    run(cluster, "INSERT INTO payment SELECT generate_series(1, 1000)", "DROP TABLE staging")
    until("the stand-in had its manifest", lambda: any("took a manifest" in log.read_text() for log in cluster.dir.glob("h[012]/logs/segment-3.log")))


with archived_cluster(hosts=5) as cluster:
    run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "VACUUM entry", "CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    analyst = cluster.connect(on="h0")
    analyst.execute(f"CREATE TEMPORARY TABLE scratch AS {ENTRIES}")
    with archive_held(cluster):
        run(cluster, f"CREATE TABLE staging AS {ENTRIES}")
        with points.holding("backfill"):
            lose_homes_in_turn(cluster, go_on)
        expect_back(cluster, COUNTS, [(60000, 1000)])
    if isinstance(left := rig.attempt(analyst, "SELECT count(*) FROM scratch WHERE memo = md5(id::text)"), list):
        rig.verdict(True, f"the temporary table gives {left}")
    until("the archive caught up", lambda: cluster.command("backup").returncode == 0)
    until("the cluster was healthy", lambda: cluster.status()["healthy"])
    rig.verdict(False, "every commit came back")
