"""All the clocks are a day ahead for one commit, and are put right. The leader is lost before the archive's next record.

`restore --at` a moment just after the setback must be refused, and must not give the table without that commit.
"""

import tempfile
import time

import _clocks
import rig
from _lost_segments import archive_held, run, until

with tempfile.TemporaryDirectory() as archive:
    with _clocks.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
        run(cluster, "CREATE TABLE payment (id int)")
        cluster.command("backup").check_returncode()
        cluster.set_all_clocks(86400)
        run(cluster, "INSERT INTO payment VALUES (1)")
        with archive_held(cluster):
            cluster.set_all_clocks(0)
            # A coordinator's time may be a second off.
            time.sleep(1.5)
            [(moment,)] = run(cluster, "SELECT now()::text")
            time.sleep(1.5)
            until("the setback was logged", lambda: "clocks have gone back" in cluster.logs())
            cluster.signal(until("there was a leader", lambda: cluster.processes(role="coordinator")))
        run(cluster, "INSERT INTO payment VALUES (2)")
        cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1) as restored:
        done = restored.command("restore", "--from", archive, "--at", moment, "--table", "payment")
        got = done.stderr.strip() if done.returncode else run(restored, "TABLE payment")
        rig.verdict("the clocks had been set back" not in got, f"the table had one row at {moment}, and a restore to then gives {got}")
