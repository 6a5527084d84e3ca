"""A standby answers, but cannot flush its log, so it falls ever further behind. The loss of either other coordinator would stop all commits.

`status` should not say healthy meanwhile, and should once the standby has caught up.
"""

import subprocess
import time

from _tracing import await_tracer
from rig import Cluster, missed, verdict

with Cluster(segments_per_host=1) as cluster:
    standby = cluster.processes(role="standby")[0]
    session = cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    session.execute("CREATE TABLE t (i int)")
    options = ["--trace=fdatasync", "--inject=fdatasync:delay_enter=300s", f"--trace-path={standby['dir']}/raft.redb", f"--attach={standby['pid']}"]
    disk = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", *options], stderr=subprocess.DEVNULL)
    await_tracer(standby)
    deadline = time.monotonic() + 20
    while (is_healthy := cluster.status()["healthy"]) and time.monotonic() < deadline:
        session.execute("INSERT INTO t VALUES (1)")
        time.sleep(0.5)
    if disk.poll() is not None:
        missed("strace could not attach")
    disk.kill()
    has_healed = cluster.heal(60)
    verdict(is_healthy or not has_healed, f"healthy is {is_healthy} while the standby lags, and {has_healed} afterwards")
