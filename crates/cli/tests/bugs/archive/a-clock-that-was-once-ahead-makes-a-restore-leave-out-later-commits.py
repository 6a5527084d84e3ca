"""The leader's clock is an hour ahead for a moment, and is then put right. For the next hour, `restore --at` succeeds without the commits that
were acknowledged since then.

Promise: docs/backup.md: `--at` gives one exact snapshot, and "is read by the clock of the leader at that time".
Cause: `run_round` in crates/coordinator/src/archiving.rs never lets a record's `until` fall, so one wrong time is passed on to all later records.
The search in crates/archive/src/snapshot.rs stops at the first of those, and at its first commit with a later time than the moment.
Control: with CONTROL=1 no clock is set, and every row is restored.
"""

import os
import tempfile
import time

import _clocks
import rig

with tempfile.TemporaryDirectory() as folder:
    archive = f"{folder}/archive"
    with _clocks.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
        session = cluster.connect()
        session.execute("CREATE TABLE payment (id int); CREATE TABLE other (id int); INSERT INTO payment VALUES (1)")
        cluster.command("backup").check_returncode()
        leader = cluster.processes(role="coordinator")[0]["host"]
        cluster.set_clock(leader, 0 if "CONTROL" in os.environ else 3600)
        session.execute("INSERT INTO other VALUES (1)")
        cluster.command("backup").check_returncode()
        cluster.set_clock(leader, 0)
        time.sleep(1)

        session.execute("INSERT INTO payment VALUES (2), (3)")
        time.sleep(1)
        moment = session.execute("SELECT now()::text").fetchone()[0]
        time.sleep(1)
        session.execute("DELETE FROM payment")
        cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1) as restored:
        done = restored.command("restore", "--from", archive, "--at", moment)
        rows = done.stderr if done.returncode else rig.attempt(restored.connect(), "SELECT id FROM payment ORDER BY id")
        rig.verdict(rows != [(1,), (2,), (3,)], f"the table had rows 1, 2 and 3 at {moment}, and a restore to then gives {rows}")
