"""A transaction has updated one row of a replicated table, and stays open while a host is retired. Updates of the other rows wait for a minute at a time.

Promise: docs/growth.md: a move "waits up to 2 s for the open ones, while new ones wait behind it".
Cause: `redirect_inserts` and `settle_copies` in crates/session/src/spreading/replicated.rs queue for their lock for 60 s.
Control: the same update is answered beside the open one before the host is retired.
"""

import time

import rig

UPDATE = "UPDATE rate SET value = value + 1 WHERE id = 2"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    db, holder = cluster.connect(), cluster.connect()
    db.execute("CREATE TABLE rate (id int PRIMARY KEY, value int) DISTRIBUTED REPLICATED; INSERT INTO rate VALUES (1, 0), (2, 0); SET lock_timeout = '20s'")
    holder.execute("BEGIN; UPDATE rate SET value = 1 WHERE id = 1")
    if (answer := rig.attempt(db, UPDATE)) != "UPDATE 1":
        rig.undecided(f"the control gave {answer}")
    cluster.command("retire", "--host", "h3", "--timeout", "5")
    if not rig.processes.wait_for(lambda: db.execute("SELECT 1 FROM gp_pending_moves WHERE object = 'table public.rate'").fetchall(), 120):
        rig.undecided("the table is not waiting to move")
    end = time.monotonic() + 10
    while answer == "UPDATE 1" and time.monotonic() < end:
        answer = rig.attempt(db, UPDATE)
        time.sleep(0.2)
    rig.verdict(answer != "UPDATE 1", f"under a lock_timeout of 20 s, the update of another row gave {answer}")
