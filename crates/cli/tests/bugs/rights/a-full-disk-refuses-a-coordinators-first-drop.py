"""On a full disk, DROP TABLE fails with 53100 through a coordinator that has not yet made a definition. After an upgrade, that is each of them.

Promise: docs/history.md: "1 MiB is set aside for changes, so that a `DROP TABLE` can be audited".
Cause: `Reserve::cover` in crates/monitor/src/logbook/reserve.rs sets the room aside only after one of the coordinator's own entries has been written.
Control: with CONTROL=1 the table is made through the same coordinator.
"""

import contextlib
import ctypes
import os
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
        cluster.heal()
        db = cluster.connect(on="h1")
        cluster.connect(on="h1" if "CONTROL" in os.environ else "h0").execute("CREATE TABLE pay (n int)")
        time.sleep(3)
        with contextlib.suppress(OSError):
            (logbook / "filler").write_bytes(bytes(8 << 20))
        answer = rig.attempt(db, "DROP TABLE pay")
    finally:
        subprocess.run(["umount", "--lazy", logbook])
    rig.verdict(answer != "DROP TABLE", f"the DROP gave {answer}")
