"""A role that has only LOGIN makes temporary clones of a table that it may read. Another role's loads then fail until its session ends.

Promise: docs/compatibility.md: "One role's open transactions and temporary tables may take seven eighths of what the rest leaves".
Cause: `clone_storages` (crates/segment/src/history.rs) never calls `Statement::charge_to`, so a clone's files count as the cluster's own work.
Control: the load succeeds before the clones, and again once their session has ended.
"""

import rig
from harness.processes import wait_for

LOAD, LOADED = "BEGIN; " + "INSERT INTO scan SELECT 1, generate_series(0, 499);" * 3, "BEGIN"

with rig.Cluster("--segment-memory", "128MiB", hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE scan (shipper int, day int) DISTRIBUTED BY (shipper) PARTITION BY RANGE (day) (START (0) END (500) EVERY (1))")
    db.execute(f"{LOAD} CREATE USER analyst; GRANT SELECT ON scan TO analyst; COMMIT")

    def load():
        outcome = rig.attempt(db, LOAD)
        db.execute("ROLLBACK")
        return outcome

    analyst = cluster.connect(user="analyst")
    for clones in range(200):
        if not (last := rig.attempt(analyst, f"CREATE TEMP TABLE twin{clones} CLONE scan")).startswith("CREATE"):
            break
    beside = [load() for _ in range(3)]
    analyst.close()
    if not wait_for(lambda: load() == LOADED, 120, every=1):
        rig.undecided(f"the control fails afterwards, as the load did with {beside}")
    rig.verdict(LOADED not in beside, f"clone number {clones} gave {last}, and another role's loads {beside}")
