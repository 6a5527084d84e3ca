"""A coordinator's disk is full for a while, and a role keeps being denied or logging in there. Those entries are lost, as documented. But each also leaves an empty
file that counts as 16 KiB of the book, so after 16,384 the role's earlier entries are deleted, though the book holds some kilobytes. That coordinator then
answers without them, even once it has room and has been restarted.

Promise: docs/history.md: "While a coordinator's disk is full, its new entries are lost", "Each coordinator has all the entries", and "Nobody can change or remove one".
Cause: `Chunks::append` in crates/monitor/src/logbook/chunks.rs lists a new chunk and makes room for it before the write that fails, and keeps it afterwards.
`write_owners` then begins another for the next entry.
Control: with CONTROL=1 the disk is not filled.
"""

import os
import time
from contextlib import suppress

import _disks
import rig

FIRST = "SELECT count(*) FROM gp_audit_log WHERE usename = 'ann' AND time < %s"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, _disks.small_disks(cluster, 200) as folders:
    leader = cluster.processes(role="coordinator")[0]["host"]
    standby = cluster.processes(role="standby")[0]["host"]
    db = cluster.connect(on=standby)
    db.execute("CREATE ROLE ann LOGIN PASSWORD 'ann'; CREATE TABLE pay (salary int)")
    ann = cluster.connect(on=standby, user="ann", password="ann")
    rig.attempt(ann, "SELECT * FROM pay")
    time.sleep(3)
    moment = db.execute("SELECT now()").fetchone()
    (before,) = db.execute(FIRST, moment).fetchone()

    stray = folders[int(standby[1:])] / "stray"
    with suppress(OSError), stray.open("wb", buffering=0) as file:
        while "CONTROL" not in os.environ:
            file.write(bytes(1 << 20))
    if {rig.attempt(ann, "SELECT * FROM pay") for _ in range(17000)} != {"42501"}:
        rig.undecided("the session has ended")
    stray.unlink()
    time.sleep(3)
    cluster.signal(cluster.processes(host=standby))
    cluster.heal()

    here, there = (cluster.connect(on=host).execute(FIRST, moment).fetchone()[0] for host in (standby, leader))
    rig.verdict(here != before, f"of {before} entries from before the disk was full, that coordinator shows {here}, and the leader {there}")
