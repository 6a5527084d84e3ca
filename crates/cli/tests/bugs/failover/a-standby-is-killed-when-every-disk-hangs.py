"""Every read, write and flush in the cluster hangs for 55 s. No coordinator should be killed as frozen, since its threads for calls touch no disk.

One was, when this was staged by holding up `pread64`: the allocator read /proc/self/statm with that too.
"""

import subprocess
import time

from _tracing import await_tracer
from rig import Cluster, missed, verdict

CALLS = "pread64,pwrite64,fsync,fdatasync"

with Cluster(hosts=3, segments_per_host=1) as cluster:
    processes = [it for it in cluster.processes() if it["role"] != "host"]
    options = [f"--trace={CALLS}", f"--inject={CALLS}:delay_enter=300s", *(f"--attach={it['pid']}" for it in processes)]
    disks = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", *options], stderr=subprocess.DEVNULL)
    for process in processes:
        await_tracer(process)
    time.sleep(55)
    if disks.poll() is not None:
        missed("strace could not attach")
    disks.kill()
    frozen = cluster.logs().count("has frozen")
    verdict(frozen, f"{frozen} were killed as frozen")
