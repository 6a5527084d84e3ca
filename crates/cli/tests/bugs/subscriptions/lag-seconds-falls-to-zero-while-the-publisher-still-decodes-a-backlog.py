"""The publisher's sender is slow amid a backlog without published changes. `lag_seconds` must be at least the age of a row that is missing."""

import signal
import time

import rig
from _subscriptions import PATIENCE, run, wait_for

SENDER = "SELECT active_pid FROM pg_replication_slots WHERE active AND NOT temporary"


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("CREATE TABLE other (n int); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("t")
    pair.alter("DISABLE")
    pair.check(wait_for(lambda: not rig.attempt(pair.there, SENDER)), "the sender ends")
    for _ in range(80):
        pair.there.execute("INSERT INTO other SELECT generate_series(1, 10000)")
    pair.there.execute("INSERT INTO t VALUES (1)")
    committed = time.time()
    pair.alter("ENABLE")
    [(sender,)] = rig.processes.wait_for(lambda: rig.attempt(pair.there, SENDER), PATIENCE, every=0.005)
    for _ in range(20):
        rig.processes.send(signal.SIGSTOP, [sender])
        try:
            time.sleep(0.4)
            age = time.time() - committed
            count, lag = pair.status("(SELECT count(*) FROM t), lag_seconds")
        finally:
            rig.processes.send(signal.SIGCONT, [sender])
        pair.check(count == 1 or lag >= age, f"the lag of {lag} s covers a missing row that is {age} s old")
        time.sleep(0.01)
    pair.check_equal("t")
    pair.check(wait_for(lambda: pair.status("extract(epoch FROM latest_end_time)") > committed), "the time goes on while the publisher is idle")


run(check, 15)
