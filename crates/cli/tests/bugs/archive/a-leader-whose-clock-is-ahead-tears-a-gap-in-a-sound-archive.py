"""The leader's clock is a minute ahead, and is outvoted. A table larger than `archive_hold_back` is dropped. The archive keeps up, but the cluster takes it to be a
minute behind and gives up its hold at once. So the moment before the DROP is in a gap, and the table's last rows never reach the archive.

Promise: docs/backup.md: files are let go only if "The archive is 30 seconds behind", and it can restore "any moment of the last 35 days".
Cause: commits are dated by `ClusterClock`, but `limit_hold` in crates/coordinator/src/archiving.rs takes their age by its own host's clock.
Control: with CONTROL=1 no clock is set.
"""

import os
import tempfile
import time

import _clocks
import rig

with tempfile.TemporaryDirectory() as folder, _clocks.Cluster("--archive", f"{folder}/archive", hosts=3, segments_per_host=1) as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    db = cluster.connect(on=leader)
    db.execute("CREATE TABLE payment AS SELECT i AS id, md5(i::text) AS note FROM generate_series(1, 600000) i")
    time.sleep(2)
    cluster.set_clock(leader, 0 if "CONTROL" in os.environ else 60)
    if cluster.command("archive set", "--hold-back", "1MiB").returncode or cluster.command("backup").returncode:
        rig.undecided("the first copy failed")

    db.execute("INSERT INTO payment VALUES (0, 'last')")
    (before,) = db.execute("SELECT now()::text").fetchone()
    db.execute("DROP TABLE payment")
    time.sleep(4)
    cluster.command("backup")
    restored = cluster.command("restore", "--from", f"{folder}/archive", "--at", before, "--table", "payment")
    rows = rig.attempt(db, "SELECT count(*) FROM payment")
    rig.verdict(rows != [(600001,)], restored.stderr or f"the table came back with {rows}")
