"""Stages a lack of room on the small disks of `_disks`, and measures what the copies store."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import rig

MIB = 1 << 20
DISK_MIB = 300
# The floors of docs/disk.md on such a disk, in MiB.
STAND_IN_FLOOR, TEMPORARY_FLOOR, LOAD_FLOOR, MERGE_FLOOR = 107.75, 69.875, 62.3, 54.725


def require(condition, what, seconds=120):
    """Waits for a state that must come, and gives its value."""
    return rig.processes.wait_for(condition, seconds, every=0.3) or rig.verdict(True, f"this never happened: {what}")


def rows(count, first=1):
    """A query for rows of 68 bytes that do not compress."""
    return f"SELECT id, sha512(convert_to(id::text, 'UTF8')) AS hash FROM generate_series({first}, {first + count - 1}) id"


def free_mib(disks):
    return [round(shutil.disk_usage(disk).free / MIB, 1) for disk in disks]


def leave_free(disks, mebibytes):
    """Has another program's file take the rest of each disk."""
    for disk in disks:
        with (disk / "filler").open("ab") as filler:
            length = filler.tell() + shutil.disk_usage(disk).free - int(mebibytes * MIB)
            filler.truncate(length)
            os.posix_fallocate(filler.fileno(), 0, length)


def stored_mib(folder, pattern="**/[0-9]*-*-*-*"):
    """The size of the data files beneath a folder. Links to one file count once."""
    sizes = {}
    with suppress(FileNotFoundError):
        for path in Path(folder).glob(pattern):
            with suppress(FileNotFoundError):
                status = path.stat()
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values()) / MIB


def await_history(db, mebibytes=0):
    least = "SELECT min(coalesce(history_bytes, 0)) FROM gp_segment_configuration WHERE content >= 0"
    require(lambda: db.execute(least).fetchone()[0] > mebibytes * MIB, "every copy has history")


def now(db):
    return db.execute("SELECT clock_timestamp()::text").fetchone()[0]


def shed_on_primary(cluster, db, disks, segment, awaits_mirror=True):
    """Has a load cost one segment's primary its history and, with `awaits_mirror`, returns when the mirror leads. The disk then has 120 MiB free.

    It takes four hosts of one segment each.
    """
    db.execute(f"CREATE TABLE shed_load AS {rows(80_000)} DISTRIBUTED BY (id); CREATE TABLE shed_history AS {rows(700_000)} DISTRIBUTED BY (id)")
    db.execute("DROP TABLE shed_history")
    await_history(db, 10)
    require(lambda: cluster.status()["healthy"] and cluster.processes(host=f"h{segment}", role="primary", segment=segment), "the primary is at home")
    leave_free([disks[segment]], LOAD_FLOOR + 0.5)
    load = f"INSERT INTO shed_load SELECT * FROM shed_load WHERE gp_segment_id = {segment}"
    require(lambda: rig.attempt(db, load).startswith("INSERT"), "history makes room for a load")
    leave_free([disks[segment]], 120)
    if awaits_mirror:
        require(lambda: not cluster.processes(host=f"h{segment}", role="primary", segment=segment) and cluster.status()["healthy"], "the mirror leads")
