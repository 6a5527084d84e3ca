"""Two sessions run transactions of 50 s back to back, half a transaction apart, and the leader's host is drained. Each has a cursor, so the drain must wait for it.
The drain should end, with no transaction rolled back. It never did while no pause could last over 30 s.
Cause: the limit on a pause in crates/coordinator/src/drain.rs.
"""

import threading
import time

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    [leader] = cluster.processes(role="coordinator")
    standby = cluster.processes(role="standby")[0]["host"]
    cluster.connect().execute("CREATE TABLE t (n int)")
    is_over, outcomes = threading.Event(), set()

    def work(session, delay):
        is_over.wait(delay)
        while not is_over.is_set():
            outcomes.add(rig.attempt(session, "BEGIN"))
            outcomes.add(rig.attempt(session, "DECLARE c CURSOR FOR SELECT count(*) FROM t"))
            is_over.wait(50)
            outcomes.add(rig.attempt(session, "COMMIT"))

    workers = [threading.Thread(target=work, args=(cluster.connect(on=standby), delay)) for delay in (0, 25)]
    for worker in workers:
        worker.start()
    time.sleep(2)
    try:
        drained = cluster.command("drain", "--host", leader["host"], "--timeout", "400", timeout=460)
    finally:
        is_over.set()
    for worker in workers:
        worker.join()
    rig.verdict(drained.returncode != 0 or outcomes != {"BEGIN", "DECLARE CURSOR", "COMMIT"}, f"the drain exited with {drained.returncode}, and the sessions got {outcomes}")
