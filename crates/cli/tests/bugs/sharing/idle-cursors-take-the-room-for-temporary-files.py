"""Idle sessions whose held cursors have taken the quota for temporary files make another session's modest result fail with 53100.
And on a disk that is nearly full, one cursor takes the room that is kept for the coordinator's log.
Cause: the quota failed whoever wrote next, was looked at only every 64 MiB, and knew nothing of that room (crates/memory/src/spill_quota.rs).
"""

import shutil

import rig
from _disks import small_disks


def declare(session, name, megabytes):
    return rig.attempt(session, f"DECLARE {name} CURSOR WITH HOLD FOR SELECT repeat(md5(n::text), 32) FROM generate_series(1, {megabytes * 1000}) n")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, megabytes=300) as disks:
    faults = []
    hoarders = [cluster.connect(on="h0") for _ in range(2)]
    for hoarder in hoarders:
        for number, megabytes in enumerate([40, 40, 40, 40, 10, 10, 10, 2, 2, 2, 2, 2]):
            declare(hoarder, f"c{number}", megabytes)
    other = cluster.connect(on="h0")
    if (answer := declare(other, "modest", 20)) != "DECLARE CURSOR" or len(other.execute("FETCH ALL modest").fetchall()) != 20_000:
        faults.append(f"beside the hoarders, a cursor of 20 MB gave {answer}")
    for hoarder in hoarders:
        if (answer := rig.attempt(hoarder, "MOVE ALL c0")) not in ("MOVE 40000", "53100", "34000"):
            faults.append(f"a hoarder's cursor gave {answer}")
        hoarder.close()

    (disks[1] / "filler").write_bytes(bytes(shutil.disk_usage(disks[1]).free - (40 << 20)))
    session = cluster.connect(on="h1")
    answer = declare(session, "c", 30)
    if (free := shutil.disk_usage(disks[1]).free >> 20) < 24:
        faults.append(f"{answer} left {free} of 40 MiB")
rig.verdict(faults, "; ".join(faults) or "the largest holder gave way, and the log kept its room")
