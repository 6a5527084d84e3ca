"""A stand-in that does not fit takes only new writes. Neither an UPDATE nor a CLONE may have it fill its disk with old files.

Promise: a rebuild never fills the disks.
"""

import signal

import rig
from _disks import small_disks
from _room import DISK_MIB, LOAD_FLOOR, free_mib, leave_free, require, rows


def copies_on(host):
    """With the host's own process. Its coordinator goes on, so that there is always a leader."""
    return [it for it in cluster.processes(host=host) if it["role"] == "host" or it["segment"] is not None]


def count_paid():
    try:
        with cluster.connect("h0", options="-c statement_timeout=20s") as session:
            found = rig.attempt(session, "SELECT count(DISTINCT hash) FROM invoice WHERE is_paid")
            return isinstance(found, list) and found
    except rig.psycopg.OperationalError:
        return None


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    db = cluster.connect("h0")
    db.execute(f"CREATE TABLE invoice AS SELECT *, false AS is_paid FROM ({rows(600_000)}) it DISTRIBUTED BY (id); CREATE TABLE other (id int, hash bytea)")
    leave_free(disks, LOAD_FLOOR + 10)
    require(lambda: len(cluster.status()["would_not_survive"] or []) == 3, "the leader has seen the disks fill")
    away_copies = copies_on("h2")
    cluster.signal(away_copies, signal.SIGSTOP)
    require(lambda: "there is no room on" in cluster.command("status").stdout, "the stand-ins do not fit")
    require(lambda: rig.attempt(db, f"INSERT INTO other {rows(1000)}").startswith("INSERT"), "writes go on")
    update = require(lambda: (tag := rig.attempt(db, "UPDATE invoice SET is_paid = true WHERE id % 20 = 0")).startswith("UPDATE") and tag, "the UPDATE fits", 60)
    clone = rig.attempt(db, "CREATE TABLE draft CLONE invoice")
    require(lambda: rig.attempt(db, f"INSERT INTO other {rows(40_000)}").startswith("INSERT"), f"a load fits in {free_mib(disks)} MiB")

    # Segment 1 then has only the stand-in, with the patches, and the copy that has returned, with their bases.
    lost_copies = copies_on("h1")
    cluster.signal(lost_copies, signal.SIGSTOP)
    cluster.signal(away_copies, signal.SIGCONT)
    for disk in disks:
        (disk / "filler").unlink()
    paid = require(count_paid, "the rows can be read without h1")
    cluster.signal(lost_copies, signal.SIGCONT)
rig.verdict(paid != [(30_000,)], f"{update} left {paid}, and the CLONE gave {clone}")
