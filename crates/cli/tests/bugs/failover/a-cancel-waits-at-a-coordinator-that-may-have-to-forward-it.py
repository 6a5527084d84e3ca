"""On a data folder of release 0.1, before `raise-version`: a coordinator that has no leader still reads no cancel request until it has given up on the election.

Cause: it may have to forward the connection to whoever wins, and must then pass the bytes on unread. An impaired standby does the same at any version.
"""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import _machines
import psycopg
import rig

DRIVER_TIMEOUT = 5


class NotRaised(rig.Cluster):
    def up(self):
        subprocess.run(["tar", "-xJf", Path(__file__).parents[2] / "releases/0.1/cluster.tar.xz", "-C", self.dir], check=True)
        self.options = []
        super().up()


with ThreadPoolExecutor() as threads, NotRaised() as cluster:
    cluster.connect().execute("CREATE TABLE probed AS SELECT generate_series(1, 100) AS i")
    leader = cluster.processes(role="coordinator")[0]["host"]
    watcher, sleeper = cluster.connect(on=leader), cluster.connect(on=leader)
    outcome = threads.submit(rig.attempt, sleeper, "SELECT pg_sleep(60)")
    is_asleep = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {sleeper.info.backend_pid} AND state = 'active'"
    if not _machines.eventually(lambda: rig.attempt(watcher, is_asleep) == [(1,)], 20):
        rig.undecided("the statement did not begin")
    cluster.signal([process for process in cluster.processes() if process["host"] != leader], signal.SIGSTOP)
    if not _machines.eventually(lambda: rig.attempt(watcher, "SELECT count(*) FROM probed") == "57P03", 30) or outcome.done():
        rig.undecided("no statement is running on a coordinator without a leader")
    try:
        sleeper.cancel_safe(timeout=DRIVER_TIMEOUT)
    except psycopg.errors.CancellationTimeout:
        rig.verdict(True, f"the cancel request had no answer after {DRIVER_TIMEOUT} s")
    rig.verdict(outcome.result() != "57014", f"the cancel request was answered, and the statement gave {outcome.result()}")
