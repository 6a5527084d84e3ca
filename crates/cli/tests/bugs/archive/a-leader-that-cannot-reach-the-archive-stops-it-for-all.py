"""The archive's folder is not mounted on the leader's host. Another coordinator must take over, and that host's mirror send its files."""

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
    [leader] = cluster.processes(role="coordinator")
    subprocess.run(["nsenter", "--mount", "--target", str(leader["pid"]), "mount", "-t", "tmpfs", "tmpfs", folder], check=True)
    cluster.connect().execute("CREATE TABLE payment AS SELECT id, md5(id::text) FROM generate_series(1, 40000) AS id")
    deadline = time.monotonic() + 90
    while (backup := cluster.command("backup")).returncode and time.monotonic() < deadline:
        time.sleep(1)
    verified = subprocess.run([rig.BINARY, "archive", "verify", "--from", f"{folder}/a"], capture_output=True, text=True).stdout
rig.verdict(backup.returncode or "3 files" not in verified, f"{backup.stderr or backup.stdout}{verified}")
