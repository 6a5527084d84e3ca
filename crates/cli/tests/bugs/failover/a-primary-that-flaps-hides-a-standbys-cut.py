"""A standby coordinator alone is cut off from a host, whose last primary keeps pausing, too briefly to lose its role.

The standby's queries can only wait, so it should end its sessions within a minute. Instead it kept them for as long as the pauses went on.
Cause: its count of unanswered probes began anew whenever another copy was the one to ask (crates/leader/src/fitness.rs).
"""

import os
import signal
import time

import rig
from _forwarding import cut_off_from_d
from _machines import Machines, eventually

with Machines(segments_per_host=2) as machines:
    on_d = lambda: [it for it in machines.status()["processes"] if it["host"] == "d" and it["role"] == "primary"]
    eventually(lambda: len(on_d()) == 2, 60)
    standby = next(it for it in machines.status()["processes"] if it["role"] == "standby")
    session = machines.connect(standby["host"])
    # By then the host's copies have their connections, which the firewall spares.
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    time.sleep(5)
    flapping = max(on_d(), key=lambda it: it["segment"])["pid"]
    cut_off_from_d(machines, standby)
    deadline = time.monotonic() + 60
    while (is_kept := rig.attempt(session, "SELECT 1") == [(1,)]) and time.monotonic() < deadline:
        time.sleep(5)
        os.kill(flapping, signal.SIGSTOP)
        time.sleep(2.5)
        os.kill(flapping, signal.SIGCONT)
    if is_kept and not on_d():
        rig.undecided("the host lost its primaries, so the standby no longer needs it")
    rig.verdict(is_kept, f"the standby {'kept' if is_kept else 'ended'} its session")
