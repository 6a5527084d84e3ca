"""`ledgerline up --detach | head -1` panics with "Broken pipe", though the cluster is up.

Promise: P261, `up --detach` returns once writes are taken.
Cause: `println!` panics if it cannot write.
Control: the cluster is first started with its output open.
"""

import os
import subprocess

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    reader, writer = os.pipe()
    os.close(reader)
    command = [cluster.program, "up", "--detach", "--dir", cluster.dir]
    done = subprocess.run(command, stdout=writer, stderr=subprocess.PIPE, text=True, timeout=180)
    rig.verdict(done.returncode != 0 or "panicked" in done.stderr, f"it gave {done.returncode} and {done.stderr!r}")
