"""Small commits go on when merges have stopped, but must leave the reserve to the VACUUM that gives room back.

Promise: docs/disk.md: a full cluster takes small commits, and DELETE, TRUNCATE and DROP can empty it.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, MERGE_FLOOR, free_mib, leave_free, require, rows

with rig.Cluster(hosts=2, segments_per_host=2) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect()
    db.execute(f"CREATE TABLE reading AS {rows(400_000)} DISTRIBUTED BY (id); CREATE TABLE entry (LIKE reading)")
    leave_free(disks, MERGE_FLOOR - 0.5)
    commits = 0
    while (outcome := rig.attempt(db, f"INSERT INTO entry {rows(2000)}")).startswith("INSERT"):
        commits += 1
    if outcome != "53100" or not commits or min(free_mib(disks)) < MERGE_FLOOR - 8:
        rig.verdict(True, f"{commits} small commits and then {outcome} left {free_mib(disks)} MiB free")
    db.execute("DELETE FROM reading WHERE id % 4 > 0")
    vacuum = rig.attempt(db, "VACUUM reading")
    require(lambda: rig.attempt(db, f"INSERT INTO entry {rows(40_000)}").startswith("INSERT"), "a load fits")
rig.verdict(vacuum != "VACUUM", f"after {commits} small commits, VACUUM gave {vacuum}")
