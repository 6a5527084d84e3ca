"""A rewrite of files that a clone or a named snapshot keeps frees nothing, so it must stay out of the reserve.

Promise: docs/disk.md: only compaction that gives room back may use the reserve, and a full cluster can be emptied by DELETE.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, free_mib, leave_free, require, rows

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()

    def size(table):
        return db.execute(f"SELECT pg_total_relation_size('{table}')").fetchone()[0]

    db.execute(f"CREATE TABLE closed AS {rows(200_000)}")
    db.execute("SELECT ledgerline.keep_snapshot('close')")
    db.execute(f"CREATE TABLE reading AS {rows(200_000)}")
    db.execute("CREATE TABLE copy CLONE reading")
    at_first = size("reading")
    leave_free(disks, LOAD_FLOOR)
    require(lambda: all(disk["free_bytes"] < 64 << 20 for disk in cluster.status()["disks"]), "the leader has seen the disks fill")
    for table in ("closed", "reading"):
        db.execute(f"DELETE FROM {table} WHERE id % 3 = 0")
        if (vacuum := rig.attempt(db, f"VACUUM {table}")) != "VACUUM" or min(free_mib(disks)) < LOAD_FLOOR - 2:
            rig.verdict(True, f"VACUUM {table} gave {vacuum}, and left {free_mib(disks)} MiB free")

    # Once both have lost most of their rows, it pays to rewrite them.
    db.execute("DELETE FROM reading WHERE id % 10 > 0; DELETE FROM copy WHERE id % 10 > 0")
    require(lambda: rig.attempt(db, "VACUUM reading, copy") and size("reading") + size("copy") < at_first / 3, "both tables shrink")
    require(lambda: rig.attempt(db, f"INSERT INTO reading {rows(100_000)}").startswith("INSERT"), "a load fits")
rig.verdict(False, "the reserve was kept, and the room came back")
