"""A session that a standby forwards runs on the leader. If the standby hangs, the leader must end it and free its locks."""

import signal

import rig
from _forwarding import impair
from _machines import Machines, eventually
from harness.processes import send

with Machines() as machines:
    standby = next(it for it in machines.status()["processes"] if it["role"] == "standby")
    rival = machines.connect(machines.leader())
    impair(machines, standby)
    holder = machines.connect(standby["host"])
    # Only a session on the leader can reach the rows on host d.
    if rig.attempt(holder, "SELECT count(*) FROM t") != [(1000,)]:
        rig.undecided("the session was not forwarded")
    holder.execute("SELECT pg_advisory_lock(1)")
    # The host process would otherwise kill its coordinator, and so close the connection.
    hung = [machines.hosts[standby["host"]].pid, standby["pid"]]
    send(signal.SIGSTOP, hung)
    is_free = eventually(lambda: rig.attempt(rival, "SELECT pg_try_advisory_lock(1)") == [(True,)], 60)
    send(signal.SIGCONT, hung)
    is_alive = rig.attempt(holder, "SELECT 1") == [(1,)]
    rig.verdict(is_alive or not is_free, f"the lock is {'free' if is_free else 'held'}, and its session {'goes on' if is_alive else 'has ended'}")
