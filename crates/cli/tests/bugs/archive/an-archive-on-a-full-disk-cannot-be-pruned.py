"""When the disk of a folder's archive is full, `archive prune` fails for want of room, and deletes nothing. So archiving stays stopped.

Nobody can tell by hand which objects may go. The regular pruning takes the same path. The disk is ext4 on a loop device, which takes root.

Promise: docs/backup.md: "Every ten minutes the cluster deletes what no moment of the last `archive_keep_days` needs", and `archive prune` "does so at once".
Cause: crates/archive/src/prune.rs, `raise_floor` writes `floors/N` before anything is deleted. The object is empty, but in an archive that was never pruned its folder has yet to be made, which takes a block.
Control: with CONTROL=1 the disk has 64 KiB free, and the archive is pruned and catches up.
"""

import ctypes
import os
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import rig
from _disks import CLONE_NEWNS


def sh(*command):
    subprocess.run(command, check=True)


if ctypes.CDLL(None).unshare(CLONE_NEWNS):
    rig.undecided("cannot make a mount namespace")
sh("mount", "--make-rprivate", "/")
with tempfile.TemporaryDirectory() as scratch:
    image, disk = Path(scratch, "image"), Path(scratch, "disk")
    disk.mkdir()
    sh("truncate", "-s", "32M", image)
    sh("mkfs.ext4", "-q", "-b", "4096", image)
    if subprocess.run(["mount", "-o", "loop", image, disk]).returncode:
        rig.undecided("cannot mount a loop device")
    try:
        with rig.Cluster("--archive", disk / "archive", hosts=3, segments_per_host=1) as cluster:
            session = cluster.connect()
            for _ in range(4):
                session.execute("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT random() FROM generate_series(1, 100000)")
                cluster.command("backup", "--full").check_returncode()
            # A flush gives back the blocks that were only reserved.
            for _ in range(3):
                with suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
                    while True:
                        filler.write(bytes(4096))
                sh("sync", "--file-system", disk)
            if "CONTROL" in os.environ:
                sh("truncate", "-s", "-64K", disk / "filler")
            pruned = cluster.command("archive prune", "--before", session.execute("SELECT now()::text").fetchone()[0])
            backup = cluster.command("backup")
    finally:
        subprocess.run(["umount", "--lazy", disk])
rig.verdict(pruned.returncode or backup.returncode, f"prune: {pruned.stdout}{pruned.stderr}backup: {backup.stdout}{backup.stderr}")
