"""One primary is frozen for 25 s, on a host that has another primary and no coordinator.

Its mirror takes over, so no session should notice. Instead both standbys ended all of theirs with 57P01, since they "cannot reach host d".
Cause: an unanswered probe of that copy went on counting against its host (crates/leader/src/fitness.rs).
"""

import os
import signal
import time

import rig
from _machines import Machines, eventually

with Machines(segments_per_host=2) as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    on_d = lambda: [it for it in machines.status()["processes"] if it["host"] == "d" and it["role"] == "primary"]
    eventually(lambda: len(on_d()) == 2, 60)
    leader = machines.leader()
    sessions = [machines.connect(name) for name in "abc" if name != leader]
    # A standby asks the last primary of each host. It must have a connection by then, since a dial would time out.
    time.sleep(5)
    frozen = max(on_d(), key=lambda it: it["segment"])["pid"]
    os.kill(frozen, signal.SIGSTOP)
    try:
        time.sleep(25)
        answers = [rig.attempt(session, "SELECT count(*) FROM t WHERE i % 2 = 0") for session in sessions]
    finally:
        os.kill(frozen, signal.SIGCONT)
    rig.verdict(any(answer != [(500,)] for answer in answers), f"the standbys' sessions got {answers}")
