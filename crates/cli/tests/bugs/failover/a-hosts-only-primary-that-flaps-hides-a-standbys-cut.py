"""A standby coordinator alone is cut off from a host, whose only primary keeps pausing, too briefly to lose its role. The standby keeps its sessions,
whose queries can only wait. It is watched for 30 s, which is three times the ten checks after which it should end them.

Promise: service resumes within 60 seconds for a client that uses the printed DSN and retries.
Cause: `keep_checking` in crates/leader/src/fitness.rs probes only hosts that have a primary that answers the leader. So each pause forgets the host's count.
Control: with CONTROL=1 the primary is not paused, and the session is ended.
"""

import os
import signal
import time

import rig
from _forwarding import cut_off_from_d
from _machines import Machines, eventually

with Machines() as machines:

    def primaries_on_d():
        return [it for it in machines.status()["processes"] if it["host"] == "d" and it["role"] == "primary"]

    [flapping] = eventually(primaries_on_d, 60)
    standby = next(it for it in machines.status()["processes"] if it["role"] == "standby")
    session = machines.connect(standby["host"])
    # By then the host's copies have their connections, which the firewall spares.
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    time.sleep(5)
    cut_off_from_d(machines, standby)
    deadline = time.monotonic() + 30
    while (is_kept := rig.attempt(session, "SELECT 1") == [(1,)]) and time.monotonic() < deadline:
        time.sleep(3.5)
        if "CONTROL" not in os.environ:
            os.kill(flapping["pid"], signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(flapping["pid"], signal.SIGCONT)
    if not is_kept:
        rig.verdict(False, "the standby ended its session")
    if not primaries_on_d():
        rig.undecided("the host lost its primary, so the standby no longer needs it")
    rig.attempt(session, "SET statement_timeout = '2s'")
    outcome = rig.attempt(session, "SELECT sum(i) FROM t")
    rig.verdict(outcome != [(500500,)], f"the standby kept its session, where a query then gave {outcome}")
