"""A grant that is made through a coordinator whose disk is full commits, and is never in the audit.

Promise: docs/promise-list.md, P181: "No definition, role or grant commits without its entry".
Cause: `audited` in crates/session/src/session/audit.rs only warned, and no room was set aside.
Control: the definition that was made before the disk filled is there.
"""

import contextlib
import ctypes
import subprocess

import rig

CLONE_NEWNS = 0x20000

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        rig.undecided("cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster.command("down")
    logbook = cluster.dir / "h0/coordinator-0/logbook"
    logbook.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", logbook], check=True)
    try:
        cluster.up()
        db = cluster.connect(on="h0")
        db.execute("CREATE TABLE pay (n int)")
        with contextlib.suppress(OSError):
            (logbook / "filler").write_bytes(bytes(8 << 20))
        answers = [rig.attempt(db, f"GRANT SELECT /* {bytes(range(256)).hex()} */ ON pay TO PUBLIC; REVOKE SELECT ON pay FROM PUBLIC") for _ in range(10)]
        db.execute("DROP TABLE pay")
        (logbook / "filler").unlink()
        counts = dict(db.execute("SELECT command, count(*) FROM gp_audit_log WHERE command IS NOT NULL GROUP BY 1").fetchall())
    finally:
        subprocess.run(["umount", "--lazy", logbook])
    if counts.get("CREATE TABLE") != 1:
        rig.undecided("the control fails")
    rig.verdict(counts != {"CREATE TABLE": 1, "GRANT": 10, "REVOKE": 10, "DROP TABLE": 1}, f"the client got {set(answers)}, and the audit has {counts}")
