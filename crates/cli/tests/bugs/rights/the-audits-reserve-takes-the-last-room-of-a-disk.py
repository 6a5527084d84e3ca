"""Half a MiB is freed on a full disk, and within a second the audit's reserve has taken all of it from the Raft log and other writers.

Promise: docs/history.md: the reserve is there "so that a `DROP TABLE` can be audited", which must then commit too.
Cause: `Reserve::fill` in crates/monitor/src/logbook/reserve.rs wrote until the disk was full.
Control: once there is room to spare, the reserve is filled.
"""

import contextlib
import ctypes
import os
import shutil
import subprocess
import time

import rig

CLONE_NEWNS = 0x20000

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        rig.undecided("cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster.command("down")
    logbook = cluster.dir / "h1/coordinator-1/logbook"
    logbook.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", logbook], check=True)
    try:
        with contextlib.suppress(OSError):
            (logbook / "filler").write_bytes(bytes(8 << 20))
        cluster.heal()
        db = cluster.connect(on="h1")
        os.truncate(logbook / "filler", (4 << 20) - (512 << 10))
        rig.attempt(db, "CREATE TABLE pay (n int)")
        time.sleep(1)
        free = shutil.disk_usage(logbook).free
        (logbook / "filler").unlink()
        db.execute("CREATE TABLE payee (n int)")
        held = (logbook / "reserve").stat().st_size
    finally:
        subprocess.run(["umount", "--lazy", logbook])
    rig.verdict(free < 256 << 10 or held != 1 << 20, f"{free} bytes stayed free, and later the reserve held {held}")
