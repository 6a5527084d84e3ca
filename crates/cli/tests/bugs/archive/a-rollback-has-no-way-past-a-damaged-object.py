"""Whichever object is damaged, `rollback` must leave the tables, and the cluster open to changes. With --accept-damage it must
then bring back every other table, and name the one that suffers.
"""

import tempfile
import time
from pathlib import Path

import _sites
import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--archive", f"{folder}/a", hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE rate AS SELECT 7 AS cents DISTRIBUTED REPLICATED")
    db.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    db.execute("CREATE TABLE scan AS SELECT id, md5(id::text) FROM generate_series(1, 60000) AS id DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()
    cluster.heal()
    _sites.destroy_segment(cluster)

    def roll_back(*flags):
        """Waits out the refusals of a cluster that has not yet seen what is lost."""
        while "Restoring to" not in (done := cluster.command("rollback", "--accept-loss", *flags)).stdout:
            time.sleep(0.5)
        return done

    faults = []
    for number, pattern in enumerate(["manifests/*/1-*", "manifests/*/2-*", "files/1/*"]):
        path = max(Path(folder, "a").glob(pattern))
        away = path.rename(f"{folder}/away")
        done = roll_back()
        after = rig.attempt(db, "SELECT cents FROM rate"), rig.attempt(db, f"CREATE ROLE r{number}")
        if path.name not in done.stderr or after != ([(7,)], "CREATE ROLE"):
            faults.append(f"without {pattern}, the rollback said {done.stderr!r}, and left {after}")
            break
        away.rename(path)

    if not faults:
        path.write_bytes(path.read_bytes()[:1000])
        done = roll_back("--accept-damage")
        db = cluster.connect()
        after = [rig.attempt(db, query) for query in ("TABLE rate", "SELECT count(*) FROM payment", "SELECT count(DISTINCT md5) FROM scan")]
        if done.returncode or "public.scan" not in done.stderr or after != [[(7,)], [(100,)], "XX001"]:
            faults.append(f"--accept-damage said {done.stderr!r}, and left {after}")
rig.verdict(faults, "; ".join(faults) or "nothing was dropped in vain")
