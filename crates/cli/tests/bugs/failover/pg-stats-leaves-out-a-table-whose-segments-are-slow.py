"""Every segment stalls for 7 s, as on a starved machine. `pg_stats` should wait for them, and it gave no row and no error.
Cause: crates/session/src/system_views/statistics.rs had only the planner's patience, which is 5 s.
"""

import signal
import threading

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n; CREATE ROLE ann; GRANT SELECT ON t TO ann")
    db.execute("SET ROLE ann")
    copies = [process for process in cluster.processes() if process["segment"] is not None]
    cluster.signal(copies, signal.SIGSTOP)
    threading.Timer(7, cluster.signal, [copies, signal.SIGCONT]).start()
    got = rig.attempt(db, "SELECT attname FROM pg_stats WHERE tablename = 't'")
    rig.verdict(got != [("n",)], f"pg_stats gave {got}")
