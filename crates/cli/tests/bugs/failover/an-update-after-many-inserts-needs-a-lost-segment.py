"""Both copies of segment 3 are down. A transaction inserts 101 rows on segment 0, another commits anything, and the first one's UPDATE by key gets 57P03.

Promise: docs/deploy.md: "Statements that need it fail with 57P03 and name it, and all others go on."
Cause: beyond MAX_ROWS_CHECKED_AGAIN, `check_unlocked_keys` starts from others' rows, and `check_key` then asks every segment.
Control: 100 rows.
"""

import rig
from _machines import eventually

with rig.Cluster(hosts=6, segments_per_host=1) as cluster:
    db, other = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE parcel (id int PRIMARY KEY, state int); CREATE TABLE ids AS SELECT generate_series(1, 2000) id DISTRIBUTED BY (id)")
    homes = dict(db.execute("SELECT gp_segment_id, array_agg(id) FROM ids GROUP BY 1"))
    cluster.signal([process for copy in cluster.processes(segment=3) for process in cluster.processes(host=copy["host"])])
    look_ups = {f"SELECT 1 FROM ids WHERE id = {ids[0]}": "57P03" if segment == 3 else [(1,)] for segment, ids in homes.items()}
    if not eventually(lambda: all(rig.attempt(db, sql) == answer for sql, answer in look_ups.items()), 120):
        rig.undecided("segment 3 is not the only one that is down")

    def update_after(rows):
        with db.transaction(force_rollback=True):
            for id in homes[0][:rows]:
                db.execute(f"INSERT INTO parcel VALUES ({id}, 1)")
            other.execute(f"INSERT INTO ids VALUES ({id})")
            return rig.attempt(db, f"UPDATE parcel SET state = 2 WHERE id = {id}")

    if (control := update_after(100)) != "UPDATE 1":
        rig.undecided(f"the control gave {control}")
    got = update_after(101)
rig.verdict(got != control, f"after 101 rows on a live segment, the UPDATE of one gave {got}")
