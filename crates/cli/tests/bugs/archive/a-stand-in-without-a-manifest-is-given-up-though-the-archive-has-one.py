"""A segment's second home is destroyed before its stand-in has taken a manifest. The archive has one, and the stand-in has the write sets of all later commits.

The segment must come back with no rollback, and the archive must go on from there.
"""

import rig
from _lost_segments import ENTRIES, archive_held, archived_cluster, expect_back, lose_homes_in_turn, points, restored, run

COUNT = "SELECT count(*), sum(id) FROM entry WHERE memo = md5(id::text)"
CHANGES = "DELETE FROM entry WHERE id > 50000; INSERT INTO entry SELECT id, md5(id::text) FROM generate_series(50001, 51000) AS id"
RIGHT = [(51000, sum(range(51001)))]

with archived_cluster(hosts=5) as cluster:
    run(cluster, f"CREATE TABLE entry AS {ENTRIES}", "VACUUM entry")
    analyst = cluster.connect(on="h0")
    analyst.execute(f"CREATE TEMPORARY TABLE scratch AS {ENTRIES}")
    with archive_held(cluster):
        with points.holding("manifest"):
            lose_homes_in_turn(cluster, lambda: run(cluster, CHANGES))
        expect_back(cluster, COUNT, RIGHT)
    if isinstance(left := rig.attempt(analyst, "SELECT count(*) FROM scratch"), list):
        rig.verdict(True, f"the temporary table gives {left}")
    rows = restored(cluster, COUNT)
    rig.verdict(rows != RIGHT, f"a restore gives {rows}")
