"""An operator accepts a short log while the only whole one is away. That one returns, and Raft makes it follow the short one.

It must first be set aside, so that the remedy of docs/operating.md brings every commit back.
"""

import shutil

import rig
from _hosts import ask, start
from _lost_logs import PATIENCE, await_status, leave_h0_the_only_whole_log

with rig.Cluster(segments_per_host=1) as cluster:
    leave_h0_the_only_whole_log(cluster)
    rig.processes.wait_for(lambda: cluster.status()["term"] or not cluster.command("declare-lost", "--host", "h0", "--accept-loss"), PATIENCE, every=0.5)
    start(cluster, "h0")
    if not await_status(cluster, "has lost commits"):
        rig.verdict(True, "the witnesses did not notice the short log")
    kept = cluster.dir / "h0/coordinator-0/raft.redb.superseded-1"
    if not rig.processes.wait_for(kept.exists, PATIENCE):
        rig.verdict(True, "the whole log was not kept")

    cluster.command("down")
    kept.rename(kept.with_name("raft.redb"))
    for folder in ("h1/coordinator-1", "h2/coordinator-2"):
        shutil.rmtree(cluster.dir / folder)
    start(cluster, "h0", "h1", "h2", "h3")
    await_status(cluster, "--accept-loss")
    rig.processes.wait_for(lambda: cluster.command("declare-lost", "--accept-loss").returncode == 0, PATIENCE)
    count = ask(cluster, "SELECT count(*) FROM all_paid", PATIENCE)
    rig.verdict(count != [(200,)], f"going by the log that was kept, the count of 200 rows gives {count}")
