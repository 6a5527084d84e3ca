"""Every segment stays paused. `pg_stats` should fail, and after 30 s it gave no row and no error.
Cause: crates/session/src/system_views/statistics.rs left out a table of which it had no statistics.
"""

import signal

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n; CREATE ROLE ann; GRANT SELECT ON t TO ann")
    db.execute("SET ROLE ann; SET statement_timeout = '90s'")
    cluster.signal([process for process in cluster.processes() if process["segment"] is not None], signal.SIGSTOP)
    got = rig.attempt(db, "SELECT attname FROM pg_stats WHERE tablename = 't'")
    rig.verdict(got != "57P03", f"pg_stats gave {got}")
