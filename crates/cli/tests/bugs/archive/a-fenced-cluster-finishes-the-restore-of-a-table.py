"""A table is being restored in the first cluster when its follower is promoted. `promote` says that the old cluster has stopped taking writes, and that no commit was lost.

The restore then goes on in the fenced cluster, commits the table, and reports success. The cluster that now takes writes does not have it.

Promise: docs/second-site.md: the old cluster "refuses writes with 25006 from when it sees the fence".
Cause: crates/protocol/src/state/restoring.rs, `take_restore_step` lets an announced step pass `check_may_commit`. Only `begin_restore` looks at the fence.
Control: with CONTROL=1 the restore begins after the promotion, and is refused.
"""

import os
import subprocess
import tempfile

import rig

SMALL = {"hosts": 3, "segments_per_host": 1}
QUERY = "SELECT count(*) FROM payment"
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", **SMALL) as first, rig.Cluster(port=12000, **SMALL) as second:
    session = first.connect()
    # So many files take several steps.
    session.execute("CREATE TABLE payment (id int, day int) DISTRIBUTED BY (id) PARTITION BY RANGE (day) (START (0) END (1200) EVERY (1))")
    session.execute("INSERT INTO payment SELECT id, id % 1200 FROM generate_series(1, 24000) id")
    moment = session.execute("SELECT now()::text").fetchone()[0]
    session.execute("DROP TABLE payment")
    first.command("backup").check_returncode()
    second.command("restore", "--from", f"{folder}/a", "--follow").check_returncode()

    if "CONTROL" in os.environ:
        second.command("promote")
    command = [rig.BINARY, "restore", "--dir", first.dir, "--from", f"{folder}/a", "--at", moment, "--table", "payment"]
    points = rig.PausePoints()
    # The pause stands for the time that a large table takes.
    with points.holding("restore") as await_arrival:
        restore = subprocess.Popen(command, env=points.env)
        if "CONTROL" not in os.environ:
            await_arrival()
        promoted = second.command("promote")
    restore.wait()
    old, new = rig.attempt(session, QUERY), rig.attempt(second.connect(), QUERY)
    if "No commit was lost" not in promoted.stdout or new != "42P01":
        rig.undecided(f"the promotion failed: {promoted.stdout}{promoted.stderr}")
    rig.verdict(old != new, f"the restore ended with {restore.returncode}; the fenced cluster gives {old}, and the promoted one {new}")
