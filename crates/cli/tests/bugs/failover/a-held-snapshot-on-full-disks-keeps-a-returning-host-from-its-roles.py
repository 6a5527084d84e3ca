"""Loads fill every disk, and a query spills. Then rows are deleted under an open snapshot, so compaction uses up the reserve, and a host is lost.

Promise: docs/disk.md: on full disks a query can spill a little, small commits go on, and a lost host's return makes the cluster whole.
Cause: spills stopped where loads do, and a copy could fetch a log only if a compaction had room too.
"""

import shutil
from functools import partial

import rig
from _disks import load_until_full, small_disks

ROWS, KEPT_FOR_LOGS = 50_000, 32 << 20
LOAD = f"INSERT INTO reading SELECT id, random(), random(), random(), random() FROM generate_series(1, {ROWS}) id"
# In MiB. Each of the four disks then has 85, and half as much again is 9 more than its 150 allow beside the logs.
TOO_LARGE_TO_REWRITE = 170
wait_for = rig.processes.wait_for


def require(holds, what):
    if not holds:
        rig.verdict(True, f"{what}\n{cluster.command('status').stdout}")


def free_bytes():
    return [shutil.disk_usage(folder).free for folder in folders]


with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, 150) as folders:
    session, holder = cluster.connect("h0"), cluster.connect("h0")
    session.execute("CREATE TABLE reading (id int, a float8, b float8, c float8, d float8) DISTRIBUTED BY (id); CREATE TABLE entry (id int)")
    loads = load_until_full(partial(rig.attempt, session), LOAD, "reading", TOO_LARGE_TO_REWRITE)

    session.execute("SET ledgerline.force_spill = on")
    spilled = rig.attempt(session, "SELECT count(DISTINCT a) FROM reading WHERE id <= 1000")
    session.execute("RESET ledgerline.force_spill")

    holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM reading")
    session.execute("DELETE FROM reading WHERE id % 2 = 0")
    # One VACUUM takes only so many steps.
    outcomes = (rig.attempt(session, "VACUUM reading") for _ in range(20))
    stopped = next((outcome for outcome in outcomes if outcome != "VACUUM"), "no error")
    require(stopped == "53100", f"VACUUM cannot fit, and gave {stopped}; the disks have {free_bytes()} bytes free")
    # How much the last step leaves is a matter of chance, and small commits would take it.
    for folder, free in zip(folders, free_bytes()):
        (folder / "filler").write_bytes(bytes(max(0, free - KEPT_FOR_LOGS)))
    cluster.signal(cluster.processes(host="h3"))
    insert = "INSERT INTO entry SELECT id FROM generate_series(1, 100) id WHERE id NOT IN (SELECT id FROM entry)"
    require(wait_for(lambda: rig.attempt(session, insert).startswith("INSERT"), 60, every=0.5), "there was no small commit without h3")
    is_whole = cluster.heal(60)
    require(spilled == [(1000 * loads,)] and is_whole, f"the query that spilled gave {spilled}. The cluster was whole when h3 was back: {is_whole}")

    require(rig.attempt(holder, "SELECT count(*) FROM reading") == [(loads * ROWS,)], "the snapshot lost rows")
    holder.close()
    require((done := rig.attempt(session, "VACUUM reading")) == "VACUUM", f"VACUUM gave {done} when the snapshot had gone")
    require(wait_for(lambda: rig.attempt(session, LOAD).startswith("INSERT"), 60, every=1), "no load fits")
    rig.verdict(False, "a query spilled, the host took its roles again, and the room came back with the snapshot's end")
