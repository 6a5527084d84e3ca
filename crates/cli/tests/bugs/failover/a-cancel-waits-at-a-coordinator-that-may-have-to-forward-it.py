"""An impaired standby that has no leader read no cancel request until it had given up on the election.

Cause: it waited to pass the bytes on unread, to the frozen leader or to whoever won (crates/frontend/src/forward.rs).
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import rig
from _forwarding import impair
from _machines import Machines, eventually
from harness.processes import send

DRIVER_TIMEOUT = 5

with ThreadPoolExecutor() as threads, Machines() as machines:
    standby = next(it for it in machines.status()["processes"] if it["role"] == "standby")
    here = standby["host"]
    watcher = machines.connect(here)
    sleeper = machines.connect(here)
    outcome = threads.submit(rig.attempt, sleeper, "SELECT pg_sleep(120)")
    is_asleep = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {sleeper.info.backend_pid} AND state = 'active'"
    if not eventually(lambda: rig.attempt(watcher, is_asleep) == [(1,)], 20):
        rig.undecided("the statement did not begin")
    impair(machines, standby)
    # The 57P03 for want of a leader comes only seconds before the coordinator ends its sessions. An election begins much sooner.
    watcher.execute("SET statement_timeout = '10s'")
    send(signal.SIGSTOP, [pid for host in "abc" if host != here for pid in machines.pids(host)])
    if not eventually(lambda: rig.attempt(watcher, "SELECT count(*) FROM t") in ("57014", "57P03"), 30) or outcome.done():
        rig.undecided("no statement is running on a coordinator without a leader")
    try:
        sleeper.cancel_safe(timeout=DRIVER_TIMEOUT)
    except psycopg.errors.CancellationTimeout:
        rig.verdict(True, f"the cancel request had no answer after {DRIVER_TIMEOUT} s")
    rig.verdict(outcome.result() != "57014", f"the cancel request was answered, and the statement gave {outcome.result()}")
