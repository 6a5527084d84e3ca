"""A client that has been told of its rollback must find its locks free, on any coordinator. A standby tells the leader by renewing its link.
With the renewals held, ROLLBACK must wait, until it gives the leader up after a second. A busy machine can only make it slower.
This guards Session::await_rollback (crates/session/src/session/commit.rs). Without that wait the leader nearly always hears first.
"""

import time

import rig
from _held import CALL, on_a_standby, relayed_cluster

with relayed_cluster() as (cluster, relay):
    for attempt in range(10):
        with on_a_standby(cluster, relay) as (writer, _, is_undisturbed):
            steps = [f"CREATE TABLE t{attempt} (n int)", "BEGIN", f"LOCK TABLE t{attempt}"]
            if [rig.attempt(writer, sql) for sql in steps][-1] != "LOCK TABLE":
                continue
            relay.hold(CALL, "leader.renew")
            began = time.monotonic()
            answer = rig.attempt(writer, "ROLLBACK")
            seconds = time.monotonic() - began
            relay.release()
            if answer == "ROLLBACK" and is_undisturbed():
                rig.verdict(seconds < 0.9, f"ROLLBACK was answered after {seconds:.2f} s in which the leader heard nothing")
    rig.undecided("the leadership never stood still")
