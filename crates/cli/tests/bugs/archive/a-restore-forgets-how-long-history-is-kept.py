"""A restored cluster must keep history for as long as the first one did, and not go back to a week."""

import tempfile

import rig

SMALL = {"hosts": 2, "segments_per_host": 1}
with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", folder, **SMALL) as old, rig.Cluster(port=14000, **SMALL) as new:
    old.connect().execute("SELECT ledgerline.keep_history('30 days')")
    old.command("backup").check_returncode()
    new.command("restore", "--from", folder).check_returncode()
    before, after = (cluster.connect().execute("SELECT keep_seconds FROM gp_stat_history").fetchone() for cluster in (old, new))
rig.verdict(before != after, f"history was kept for {before}, and is now for {after}")
