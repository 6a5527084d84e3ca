"""On full disks, VACUUM must give back the room of a table with a declared order, though no sort could spill. The order must stay.

Promise: docs/disk.md: DELETE and VACUUM give room back on a full cluster.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, leave_free, require

ROWS = 300_000
EVENTS = f"SELECT id, id % 365 AS day, repeat('scanned at the depot ', 20) || id % 50 AS note, random() FROM generate_series(1, {ROWS}) id"

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()

    def size():
        return db.execute("SELECT pg_total_relation_size('event')").fetchone()[0]

    db.execute(f"CREATE TABLE event AS {EVENTS} DISTRIBUTED BY (id); CREATE INDEX by_day ON event (day)")
    db.execute("CLUSTER event USING by_day")
    leave_free(disks, LOAD_FLOOR)
    require(lambda: all(disk["free_bytes"] < 64 << 20 for disk in cluster.status()["disks"]), "the leader has seen the disks fill")
    at_first = size()
    db.execute("DELETE FROM event WHERE id % 2 = 0")
    vacuum, left = rig.attempt(db, "VACUUM event"), size() / at_first
    count = rig.attempt(db, "SELECT count(*) FROM event")
    days = [day for (day,) in db.execute("SELECT day FROM event WHERE gp_segment_id = 0 AND id < 2000 ORDER BY ctid")]
rig.verdict(vacuum != "VACUUM" or left > 0.7 or count != [(ROWS // 2,)] or days != sorted(days), f"VACUUM gave {vacuum}, and left {left:.0%} with {count} rows")
