"""A full disk alone must cost no history, whatever has filled it. Nor must a load for which history could not make room.

Promise: docs/undo.md: history never goes for spills or temporary tables.
"""

import time

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, TEMPORARY_FLOOR, await_history, free_mib, leave_free, now, rows

with rig.Cluster(hosts=2, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    owner, analyst = cluster.connect(), cluster.connect()
    owner.execute(f"CREATE ROLE analyst LOGIN; CREATE TABLE payment AS {rows(1000)} DISTRIBUTED BY (id); CREATE TABLE reading (LIKE payment)")
    past = f"SELECT count(*) FROM payment FOR SYSTEM_TIME AS OF '{now(owner)}'"
    owner.execute("DELETE FROM payment")
    await_history(owner)

    def check(after):
        # Each copy looks at its disk twice a second.
        time.sleep(2)
        if (count := rig.attempt(owner, past)) != [(1000,)]:
            rig.verdict(True, f"after {after}, with {free_mib(disks)} MiB free, the past gave {count}")

    leave_free(disks, TEMPORARY_FLOOR + 15)
    analyst.execute(f"SET ROLE analyst; CREATE TEMPORARY TABLE scratch AS {rows(200_000)}")
    owner.execute(f"INSERT INTO reading {rows(70_000)}")
    check("a temporary table and a load that fitted")

    for number in range(12):
        if max(free_mib(disks)) > LOAD_FLOOR:
            rig.attempt(analyst, f"DECLARE c{number} CURSOR WITH HOLD FOR SELECT * FROM scratch LIMIT 60000")
    check("spills")

    leave_free(disks, LOAD_FLOOR - 10)
    check("another program's file")
    if (load := rig.attempt(owner, f"INSERT INTO reading {rows(70_000)}")) != "53100":
        rig.verdict(True, f"a load below its floor gave {load}")
    check("a load that was refused")
rig.verdict(False, "the past was kept")
