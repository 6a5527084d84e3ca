"""All the clocks are a day ahead for one commit, and are put right. `restore --at` a moment before the next commit then succeeds without the first.

Promise: docs/undo.md: after the clocks go back, every moment that they show twice gives 72000, "also to `restore --at`".
Cause: the archive learnt of a setback only from the dates of its commits and records. See `setbacks_after` in crates/archive/src/log.rs.
Control: the latest moment is restored.
"""

import tempfile
import time

import _clocks
import rig

with tempfile.TemporaryDirectory() as archive:
    with _clocks.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE payment (id int)")
        cluster.command("backup").check_returncode()
        cluster.set_all_clocks(86400)
        db.execute("INSERT INTO payment VALUES (1)")
        cluster.command("backup").check_returncode()
        cluster.set_all_clocks(0)
        # A coordinator's time may be a second off.
        time.sleep(1.5)
        (moment,) = db.execute("SELECT now()::text").fetchone()
        time.sleep(1.5)
        if not rig.processes.wait_for(lambda: rig.attempt(db, f"TABLE payment FOR SYSTEM_TIME AS OF '{moment}'") == "72000", 60):
            rig.undecided("the cluster itself has no doubt of that moment")
        db.execute("INSERT INTO payment VALUES (2)")
        cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1) as restored:
        db = restored.connect()
        restored.command("restore", "--from", archive, "--table", "payment").check_returncode()
        if (rows := sorted(db.execute("TABLE payment"))) != [(1,), (2,)]:
            rig.undecided(f"the control gave {rows}")
        db.execute("DROP TABLE payment")
        done = restored.command("restore", "--from", archive, "--at", moment, "--table", "payment")
        got = done.stderr.strip() if done.returncode else db.execute("TABLE payment").fetchall()
        rig.verdict("the clocks had been set back" not in got, f"the table had one row at {moment}, and a restore to then gives {got}")
