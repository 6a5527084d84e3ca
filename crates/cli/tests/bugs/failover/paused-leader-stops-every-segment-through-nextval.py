"""The leader hangs by SIGSTOP while its sessions insert into a table with a serial column. A standby takes over, but the old leader's
jobs keep the segments' worker threads waiting for their sequence. Service should be back within 60 s of a coordinator's failure.
Cause: as for a paused standby. Nothing told a segment that the jobs of an earlier term were over.
"""

import os
import signal
import threading
import time

import rig

THREADS_OF_A_SEGMENT = max(2, os.cpu_count() // 8)
LOAD = "INSERT INTO numbered (id) SELECT id FROM t, generate_series(1, 100000) g WHERE md5((id + g)::text) < '001'"

with rig.Cluster(hosts=4, segments_per_host=2) as cluster:
    leader = cluster.processes(role="coordinator")[0]
    db = cluster.connect(on=cluster.processes(role="standby")[0]["host"])
    db.execute("CREATE TABLE t AS SELECT id FROM generate_series(1, 100000) id; CREATE TABLE numbered (id int, n bigserial)")
    for _ in range(THREADS_OF_A_SEGMENT):
        threading.Thread(target=rig.attempt, args=(cluster.connect(on=leader["host"]), LOAD), daemon=True).start()
    time.sleep(3)
    # Its host process would otherwise kill it, which also frees the threads.
    cluster.signal([leader, *cluster.processes(role="host", host=leader["host"])], signal.SIGSTOP)
    time.sleep(10)
    db.execute("SET statement_timeout = '60s'")
    answer = rig.attempt(db, "SELECT count(*) FROM t")
    rig.verdict(answer != [(100000,)], f"a count on a standby, begun 10 s after the pause and given 60 s, gave {answer}")
