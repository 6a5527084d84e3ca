"""Both copies of one of a follower's segments are destroyed. While the first site's writers are stopped, as for a planned change of sites, `promote` succeeds with no --accept-loss,
and says "The cluster takes writes" and "No commit was lost". The sound site is then read-only, and the new one lacks a third of its rows, gives 57P03, and has no archive to roll back to.

Promise: docs/second-site.md: what is lost is "Nothing, if the command says so".
Cause: Leader::promote in crates/coordinator/src/promotion.rs never asks whether the follower's segments are up. Neither a catch-up without rows nor its own commit needs any.
Control: with CONTROL=1 only one copy is destroyed.
"""

import os
import shutil
import signal
import tempfile

import rig

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
):
    first.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    first.command("backup").check_returncode()
    second.command("restore", "--from", archive, "--follow").check_returncode()
    copies = second.processes(segment=1)[: 1 if "CONTROL" in os.environ else 2]
    second.signal(copies, signal.SIGSTOP)
    for copy in copies:
        shutil.rmtree(copy["dir"])
    second.signal(copies)
    before = rig.attempt(second.connect(), "SELECT sum(id) FROM payment")

    promotion = second.command("promote")
    after = rig.attempt(second.connect(), "SELECT sum(id) FROM payment")
    write = rig.attempt(first.connect(), "INSERT INTO payment VALUES (0)")
    said = promotion.stderr or promotion.stdout
    rig.verdict(
        write == "25006" and after != [(500500,)],
        f"the follower gave {before} before and {after} after, and a write on the first site {write}. `promote` said: {said}",
    )
