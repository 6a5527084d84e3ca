"""All clocks are right. A segment takes up its job over a second late, and `clock_timestamp()` there is behind by that delay for the whole statement.

Promise: docs/undo.md: the segments' `clock_timestamp()` goes by the clocks on which most hosts agree.
Cause: `Executor::run` in crates/executor/src/runtime/executor.rs takes all the time since `Job::sent_at` for an error of its own clock.
Control: with CONTROL=1 the delay is half a second.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    db = cluster.connect()
    db.execute("CREATE TABLE payment AS SELECT generate_series(1, 30) AS id DISTRIBUTED BY (id)")
    primary = cluster.processes(role="primary", segment=0)
    db.execute("TABLE payment")
    cluster.signal(primary, signal.SIGSTOP)
    query = pool.submit(db.execute, "SELECT max(clock_timestamp()) FROM payment WHERE gp_segment_id = 0 GROUP BY id")
    time.sleep(0.5 if "CONTROL" in os.environ else 1.8)
    resumed = time.time()
    cluster.signal(primary, signal.SIGCONT)
    early = resumed - query.result().fetchone()[0].timestamp()
    rig.verdict(early > 0, f"the rows were stamped {early:.3f} s before the segment ran")
