"""A coordinator that has no leader reads nothing from a new connection until it has given up on the election, after 6 s or more.

A cancel request is a new connection, so the statement runs on and the driver gives up. psycopg sends one after each error of a streamed query, and waits 5 s.
That kept a client of a leader that was cut off from reaching another coordinator within the minute.
"""

from concurrent.futures import ThreadPoolExecutor

import _machines
import psycopg
import rig

CUT = "table inet cut { chain i { type filter hook input priority 0; iifname eth0 ip saddr != 10.9.0.100 drop; }; chain o { type filter hook output priority 0; oifname eth0 ip daddr != 10.9.0.100 drop; }; }"
DRIVER_TIMEOUT = 5

with ThreadPoolExecutor() as threads, _machines.Machines("abcd") as cluster:
    assert cluster.attempt("CREATE TABLE t AS SELECT generate_series(1, 100) AS i") == "SELECT 100"
    leader = cluster.leader()
    watcher, sleeper = cluster.connect(on=leader), cluster.connect(on=leader)
    outcome = threads.submit(rig.attempt, sleeper, "SELECT pg_sleep(60)")
    is_asleep = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {sleeper.info.backend_pid} AND state = 'active'"
    if not _machines.eventually(lambda: rig.attempt(watcher, is_asleep) == [(1,)], 20):
        rig.undecided("the statement did not begin")
    _machines.sh(*cluster.on(leader), "nft", "-f", "-", input=CUT, text=True)
    if not _machines.eventually(lambda: rig.attempt(watcher, "SELECT count(*) FROM t") == "57P03", 30) or outcome.done():
        rig.undecided("no statement is running on a coordinator without a leader")
    try:
        sleeper.cancel_safe(timeout=DRIVER_TIMEOUT)
    except psycopg.errors.CancellationTimeout:
        rig.verdict(True, f"the cancel request had no answer after {DRIVER_TIMEOUT} s")
    rig.verdict(outcome.result() != "57014", f"the cancel request was answered, and the statement gave {outcome.result()}")
