"""A session on a standby waits for a row under `lock_timeout`, and the leader dies shortly before that runs out.

The wait must end on time, or as soon as there is a leader again. The whole time-out began anew.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

TIMEOUT = 20

with rig.Cluster(segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    cluster.heal()
    holder, waiter = (cluster.connect(on=process["host"]) for process in cluster.processes(role="standby"))
    leader = cluster.processes(role="coordinator")
    holder.execute("CREATE TABLE t AS SELECT 1 AS k, 0 AS v DISTRIBUTED BY (k)")
    holder.execute("BEGIN; UPDATE t SET v = 1")
    waiter.execute(f"SET lock_timeout = '{TIMEOUT}s'")
    outcome = pool.submit(rig.attempt, waiter, "UPDATE t SET v = 2")
    if not rig.processes.wait_for(lambda: holder.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall(), 60, every=0.1):
        rig.undecided("the UPDATE did not wait")
    due = time.monotonic() + TIMEOUT
    time.sleep(TIMEOUT - 5)
    cluster.signal(leader)
    holder.execute("SELECT FROM pg_locks")
    # From here on there is a leader, and the time is up. A time-out that began again would have 15 s or more to run.
    due = max(due, time.monotonic())
    if outcome.result() != "55P03":
        rig.undecided(f"the wait ended with {outcome.result()}")
    late = time.monotonic() - due
    rig.verdict(late > 12, f"the wait ended {late:.0f} s after its time was up and a new leader answered")
