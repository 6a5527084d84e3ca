"""One transaction drops last month's snapshot and keeps this month's. Its COMMIT fails, here with 57P03 while segment 0 is down.
The old snapshot is gone for good all the same, and there is no new one.

Promise: docs/undo.md: these calls "take effect when their transaction commits". Any error of a COMMIT but 08007 means that nothing was kept.
Cause: `PendingHistoryRequests::make` in crates/session/src/system_views/history.rs logs each request by itself, and stops at the first that fails.
`purge_history` and `keep_history` go the same way. A name that another session has taken meanwhile fails it too (42710).
Control: with CONTROL=1 nothing is down, and the COMMIT replaces one snapshot by the other.
"""

import os
import signal

import rig

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id")
    session.execute("SELECT ledgerline.keep_snapshot('november')")
    session.execute("BEGIN")
    session.execute("SELECT ledgerline.drop_snapshot('november')")
    session.execute("SELECT ledgerline.keep_snapshot('december')")
    copies = [] if "CONTROL" in os.environ else cluster.processes(segment=0)
    cluster.signal(copies, signal.SIGSTOP)
    outcome = rig.attempt(session, "COMMIT")
    cluster.signal(copies, signal.SIGCONT)
    cluster.heal()
    names = [name for (name,) in cluster.connect().execute("SELECT name FROM gp_snapshots")]
    allowed = {"COMMIT": [["december"]], "08007": [["november"], ["december"]]}.get(outcome, [["november"]])
    rig.verdict(names not in allowed, f"COMMIT gave {outcome}, and the snapshots are {names}")
