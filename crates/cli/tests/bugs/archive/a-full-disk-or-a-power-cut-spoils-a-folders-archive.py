"""The archive's folder fills up, and later loses power. Commits must go on, and all that `backup` confirmed must restore.

The folder is ext4 on a loop device, which is shut down without a flush of its data or its journal. That takes root.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
import tempfile
import urllib.request
from contextlib import suppress
from pathlib import Path

import rig
from _disks import CLONE_NEWNS

EXT4_IOC_SHUTDOWN, WITHOUT_ANY_FLUSH = 0x8004587D, struct.pack("I", 2)
LOAD = "INSERT INTO events SELECT id, random(), random(), random(), random() FROM generate_series(1, {}) id"


def sh(*command):
    subprocess.run(command, check=True)


def require(condition, what):
    if not condition:
        rig.verdict(True, what)


def succeeds(cluster, *command):
    done = cluster.command(*command)
    require(done.returncode == 0, f"{command}: {done.stderr}")


def cut_power():
    assert disk.is_mount(), "this would shut down some other file system"
    with open(disk / "canary", "w") as canary:
        print("never flushed", file=canary, flush=True)
        fcntl.ioctl(canary, EXT4_IOC_SHUTDOWN, WITHOUT_ANY_FLUSH)
    assert rig.processes.wait_for(lambda: subprocess.run(["umount", "-q", disk]).returncode == 0, 30)
    sh("mount", "-o", "loop", image, disk)
    assert not (disk / "canary").exists() or not (disk / "canary").read_text(), "an unflushed write survived"


rig.need_own_network()
if ctypes.CDLL(None).unshare(CLONE_NEWNS):
    rig.undecided("cannot make a mount namespace")
sh("mount", "--make-rprivate", "/")
with tempfile.TemporaryDirectory() as scratch:
    image, disk = Path(scratch, "image"), Path(scratch, "disk")
    archive = str(disk / "new" / "archive")
    disk.mkdir()
    sh("truncate", "-s", "128M", image)
    sh("mkfs.ext4", "-q", image)
    if subprocess.run(["mount", "-o", "loop", image, disk]).returncode:
        rig.undecided("cannot mount a loop device")
    try:
        with rig.Cluster("--archive", archive, hosts=2, segments_per_host=1) as source:
            client = source.connect()
            client.execute("CREATE TABLE events (id int, a float, b float, c float, d float)")
            with suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(1 << 16))
            client.execute(LOAD.format(400_000))
            require("No space" in source.command("backup").stderr, "a backup to a full disk did not say so")
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            metrics = direct.open(source.status()["console"] + "/metrics").read().decode()
            require("\nledgerline_archive_failing 1" in metrics and "\nledgerline_archive_lag_seconds " in metrics, metrics)
            os.remove(disk / "filler")
            succeeds(source, "backup")
            cut_power()
            client.execute(LOAD.format(20_000))
            succeeds(source, "backup")
            source.signal(source.processes())
            cut_power()
        with rig.Cluster(hosts=2, segments_per_host=1) as target:
            succeeds(target, "restore", "--from", archive)
            rows = rig.attempt(target.connect(), "SELECT count(*) FROM events WHERE a + b + c + d > 0")
    finally:
        subprocess.run(["umount", "--lazy", disk])
rig.verdict(rows != [(420_000,)], f"the restored cluster has {rows}")
