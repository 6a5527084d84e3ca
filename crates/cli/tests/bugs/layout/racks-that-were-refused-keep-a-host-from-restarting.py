"""The operator adds racks to the file on every machine, as docs/racks.md says, and `rebalance --config` refuses them for want of memory.
From then on no host can restart, since each counts its memory by the file's racks, which the cluster does not have.
"""

import os
from pathlib import Path

import _machines
import rig

limit = Path("/sys/fs/cgroup/memory.max")
memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
if limit.exists() and limit.read_text().strip().isdigit():
    memory = min(memory, int(limit.read_text()))
# Besides a coordinator's 1 GiB, a host counts four caps without racks, and five in these.
cap_mib = ((memory >> 20) - 1024) // 4

with _machines.Machines("abcdef", settings=f'segment_memory = "{cap_mib}MiB"') as cluster:
    cluster.name_racks("ab", "cd", "ef")
    refusal = cluster.command("rebalance", "--config", cluster.file).stderr
    assert "could not take its share after a failure" in refusal, refusal

    cluster.stop("b")
    cluster.start("b")
    _machines.eventually(lambda: cluster.hosts["b"].poll() is not None or cluster.status()["healthy"], 60)
    rig.verdict(cluster.hosts["b"].poll() is not None or not cluster.await_health(), (cluster.dir / "b.out").read_text())
