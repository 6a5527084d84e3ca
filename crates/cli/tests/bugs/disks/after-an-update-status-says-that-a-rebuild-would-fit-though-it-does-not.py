"""History that shares its files with a table frees nothing, so it must not count as room for a rebuild. History that is alone must.

Promise: docs/disk.md: `would_not_survive` has the losses after which a rebuild would not fit.
"""

import time

import rig
from _disks import small_disks
from _room import DISK_MIB, STAND_IN_FLOOR, await_history, leave_free, require, rows

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:

    def warnings():
        return [loss["name"] for loss in cluster.status()["would_not_survive"] or []]

    db = cluster.connect()
    db.execute(f"CREATE TABLE invoice AS SELECT *, false AS is_paid FROM ({rows(400_000)}) it DISTRIBUTED BY (id)")
    db.execute("CREATE TABLE draft CLONE invoice")
    db.execute("DROP TABLE draft")
    db.execute("UPDATE invoice SET is_paid = true WHERE id % 10 = 0")
    await_history(db, 8)
    leave_free(disks, STAND_IN_FLOOR + 2)
    require(lambda: cluster.status()["healthy"] and len(warnings()) == 3, "every host is named")
    time.sleep(3)
    if len(named := warnings()) != 3:
        rig.verdict(True, f"would_not_survive has only {named}")
    db.execute("DROP TABLE invoice")
    db.execute(f"CREATE TABLE small AS {rows(200_000)}")
    require(lambda: cluster.status()["would_not_survive"] == [], "the dropped table counts as room")
rig.verdict(False, "only history that would free its files counted as room")
