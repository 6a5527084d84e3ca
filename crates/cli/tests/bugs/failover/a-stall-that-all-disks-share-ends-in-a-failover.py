"""Every flush in the cluster hangs for 40 s, as when all hosts share a storage array. Then they all go on.

No host was worse than another, so the leader should stay and no session should end. Instead, as the stall ended, the standbys ended theirs, or the leader handed over:
it set what it had last heard of the coordinators' disks beside the copies' newer reports.
"""

import subprocess
import time

from _tracing import await_tracer
from rig import Cluster, attempt, missed, verdict

with Cluster(hosts=3, segments_per_host=1) as cluster:
    sessions = [cluster.connect(on=f"h{host}") for host in range(3)]
    term, processes = cluster.status()["term"], [it for it in cluster.processes() if it["role"] != "host"]
    options = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=300s", *(f"--attach={it['pid']}" for it in processes)]
    disks = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", *options], stderr=subprocess.DEVNULL)
    for process in processes:
        await_tracer(process)
    time.sleep(40)
    if disks.poll() is not None:
        missed("strace could not attach")
    disks.kill()
    time.sleep(5)
    answers, later = [attempt(session, "SELECT 1") for session in sessions], cluster.status()["term"]
    verdict(later != term or answers != [[(1,)]] * 3, f"the term went from {term} to {later}, and the sessions got {answers}")
