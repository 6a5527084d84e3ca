"""A primary dies after it has taken a step's files, and before that step commits. `restore` ends with "Run the transaction again".

Promise: a restore survives a failover by itself.
Cause: `restore_files` in crates/coordinator/src/restoring.rs passed on the 40001 of lost writes, which the command does not retry.
"""

import subprocess
import tempfile
from pathlib import Path

import rig
from harness.processes import paused, wait_for

ROWS = 200_000

with tempfile.TemporaryDirectory() as folder:
    archive = f"{folder}/archive"
    with rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as source:
        source.connect().execute(f"CREATE TABLE invoice AS SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) n")
        source.command("backup").check_returncode()
    with rig.Cluster(hosts=3, segments_per_host=1) as target:
        [victim], [laggard] = (target.processes(role="primary", segment=segment) for segment in (0, 1))
        [mirror] = target.processes(role="mirror", segment=0)
        # The step cannot commit until every segment has its files.
        with paused(laggard["pid"]):
            restore = subprocess.Popen([target.program, "restore", "--dir", target.dir, "--from", archive], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            if not wait_for(lambda: any(Path(mirror["dir"]).glob("files/*[0-9]")), 120, every=0.01):
                rig.undecided("no file was restored")
            target.signal([victim])
        _, complaint = restore.communicate(timeout=300)
        rows = rig.attempt(target.connect(), "SELECT count(*) FROM invoice")
rig.verdict(rows != [(ROWS,)] or bool(restore.returncode), f"`restore` exited with {restore.returncode} {complaint!r}, and the table has {rows}")
