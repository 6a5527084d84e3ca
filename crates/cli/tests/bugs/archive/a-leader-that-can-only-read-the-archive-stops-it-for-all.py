"""The archive's folder has become read-only on the leader's host alone. Nothing is archived for as long as that lasts, though both standbys could write there.

Promise: "If one host cannot reach the archive, its segments' mirrors write there, and a leader on it hands over to a standby" (docs/backup.md). One failure never needs an operator.
Cause: `hand_over_if_cut_off_from_archive` (coordinator/src/archive_reach.rs) judges both hosts by `Archive::of`, which only reads.
Control: with CONTROL set, the folder is read-only on a standby's host instead, and that host's mirror sends its files.
"""

import os
import subprocess
import tempfile
import time

import rig

if os.geteuid():
    rig.undecided("a mount namespace takes root")

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
    cluster.command("down")
    for name in "h0", "h1", "h2":
        host = [rig.BINARY, "host", "--overcommit", "--join", "--name", name, "--config", cluster.dir / "cluster.toml", "--dir", cluster.dir / name]
        subprocess.Popen(["unshare", "--mount", *host], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not cluster.status()["healthy"]:
        time.sleep(0.5)
    cluster.command("backup").check_returncode()
    victim = cluster.processes(role="standby" if "CONTROL" in os.environ else "coordinator")[0]
    subprocess.run(["nsenter", "--mount", "--target", str(victim["pid"]), "mount", "--bind", "--read-only", folder, folder], check=True)
    cluster.connect().execute("CREATE TABLE payment AS SELECT id, md5(id::text) FROM generate_series(1, 40000) AS id")
    deadline = time.monotonic() + 90
    while (backup := cluster.command("backup")).returncode and time.monotonic() < deadline:
        time.sleep(1)
rig.verdict(backup.returncode, backup.stderr or backup.stdout)
