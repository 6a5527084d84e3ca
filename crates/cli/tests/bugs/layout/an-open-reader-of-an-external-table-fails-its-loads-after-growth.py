"""While a host is added, one session has an open transaction that has read an external table with LOG ERRORS. Once a table has spread, every other
session's INSERT into it from that external table fails with 40001, "the cluster gained a segment while the load began". No retry helps until
the first session ends its transaction.

Promise: docs/growth.md: "a long load holds up its own table, and no other", and only REPEATABLE READ is said to get 40001; P16.
Cause: the open transaction keeps the mover from widening the log, and sweep in crates/session/src/spreading/mod.rs goes on to the other tables.
usable_segments in crates/dispatch/src/copy_files.rs then refuses any query with a table that is wider than the log.
Control: the same INSERT before the host is added, and once the transaction has ended.
"""

import tempfile
from pathlib import Path

import rig
from harness.processes import wait_for

LOAD = "INSERT INTO shipment SELECT * FROM feed"
WIDTH = "SELECT numsegments FROM gp_distribution_policy WHERE localoid = 'shipment'::regclass"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    Path(folder, "feed").write_text("1\n2\n")
    db, analyst = cluster.connect(), cluster.connect()
    db.execute("CREATE EXTERNAL TABLE feed (id int) LOCATION ('feed') FORMAT 'csv' LOG ERRORS SEGMENT REJECT LIMIT 5")
    db.execute("CREATE TABLE shipment (id int)")
    analyst.execute("BEGIN; SELECT count(*) FROM feed")
    before = rig.attempt(db, LOAD)
    cluster.command("up", "--detach", "--hosts", "4").check_returncode()
    wait_for(lambda: rig.attempt(db, WIDTH) == [(4,)], 60, every=0.5)
    during = {rig.attempt(db, LOAD) for _ in range(20)}
    analyst.execute("COMMIT")
    cluster.command("rebalance").check_returncode()
    if (controls := {before, rig.attempt(db, LOAD)}) != {"INSERT 0 2"}:
        rig.undecided(f"the controls gave {controls}")
    rig.verdict(during != controls, f"beside the open transaction, twenty loads gave {during}")
