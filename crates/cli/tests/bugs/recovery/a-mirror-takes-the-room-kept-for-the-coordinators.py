"""A large DELETE fits on its primary's disk. The mirror's is much fuller, and it gives the DELETE the last 16 MiB, which are kept for the coordinator's log.
Every disk here is too full for the leader to move a role. Cause: only the primary asked for room (`Store::place_prepared`, crates/storage/src/committing.rs).
"""

import shutil

import rig
from _disks import small_disks

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, megabytes=150) as disks:
    db = cluster.connect()
    db.execute("CREATE TABLE events (k int, a smallint) DISTRIBUTED BY (k)")
    db.execute("INSERT INTO events SELECT 1, g % 8 FROM generate_series(1, 40000000) g")
    [(segment,)] = rig.attempt(db, "SELECT gp_segment_id FROM events LIMIT 1")
    cluster.heal()
    [mirror] = cluster.processes(role="mirror", segment=segment)
    for disk in disks:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (60 << 20)))
    fullest = cluster.dir / mirror["host"]
    (fullest / "more").write_bytes(bytes(42 << 20))
    deleted = rig.attempt(db, "DELETE FROM events WHERE a = 0")
    free = shutil.disk_usage(fullest).free >> 20
    small = rig.attempt(db, "INSERT INTO events VALUES (1, 1)")
    rig.verdict(free < 15 or small != "INSERT 0 1", f"{deleted} left {free} of the mirror's 18 MiB, and a small write then gave {small}")
