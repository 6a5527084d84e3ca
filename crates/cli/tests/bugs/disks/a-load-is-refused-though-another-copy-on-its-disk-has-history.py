"""Only one segment has history, and a load goes to another that shares its disks. That history must give way, but no named snapshot."""

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, leave_free, require, rows, stored_mib

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()
    db.execute(f"CREATE TABLE reading AS {rows(200_000)} DISTRIBUTED BY (id); CREATE TABLE closed (LIKE reading); CREATE TABLE old (LIKE reading)")
    part = "INSERT INTO {} SELECT * FROM reading WHERE gp_segment_id = {}"
    named = db.execute(part.format("closed", 0)).rowcount
    db.execute("SELECT ledgerline.keep_snapshot('close')")
    db.execute("TRUNCATE closed")
    db.execute(part.format("old", 0))
    db.execute("DROP TABLE old")
    require(lambda: all(stored_mib(disk / "segment-0/history") > 12 for disk in disks), "both tables are in history")
    leave_free(disks, LOAD_FLOOR + 2)
    require(lambda: rig.attempt(db, part.format("reading", 1)).startswith("INSERT"), "the load finds room")
    count = rig.attempt(db, "SELECT count(*) FROM closed FOR SYSTEM_TIME AS OF 'close'")
rig.verdict(count != [(named,)], f"the named snapshot gave {count} of {named} rows")
