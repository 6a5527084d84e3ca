"""The aliases of `ctid`s must go on from where they were, through an election, a restart and a rollback, and on a follower.

Promise: docs/tools.md: "It never comes to name another row".
"""

import tempfile
import time
from itertools import pairwise

import _sites
import rig

NUMBERS, MAX_SKIPPED = 1 << 30, 1 << 20
faults = []


def read(cluster, earlier):
    with cluster.connect() as session:
        new = session.execute(f"SELECT '({NUMBERS},1,0,{len(earlier)})'::tid").fetchone()[0]
        faults.extend(f"{old} was accepted" for old in earlier if rig.attempt(session, f"SELECT '{old}'::tid::text") != "22023")
        earlier.append(new)


def check_rising(ctids):
    numbers = [int(ctid[1:].split(",")[0]) for ctid in ctids]
    if not all(0 < (later - earlier) % NUMBERS < MAX_SKIPPED for earlier, later in pairwise(numbers)):
        faults.append(f"the aliases jump about: {ctids}")


with tempfile.TemporaryDirectory() as archive, rig.Cluster("--archive", archive, hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE parcel AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    cluster.command("backup").check_returncode()

    with rig.Cluster(hosts=3, segments_per_host=1, port=13000) as follower:
        follower.command("restore", "--from", archive, "--follow").check_returncode()
        ctids = []
        read(follower, ctids)
        follower.command("down").check_returncode()
        follower.up()
        read(follower, ctids)
        check_rising(ctids)

    ctids = []
    read(cluster, ctids)
    cluster.signal(cluster.processes(role="coordinator"))
    cluster.heal()
    read(cluster, ctids)
    cluster.command("down").check_returncode()
    cluster.heal()
    read(cluster, ctids)

    _sites.destroy_segment(cluster)
    # It is refused until the cluster has seen what is lost.
    while "Restoring to" not in (done := cluster.command("rollback", "--accept-loss")).stdout:
        time.sleep(0.5)
    done.check_returncode()
    read(cluster, ctids)
    check_rising(ctids)
rig.verdict(faults, "; ".join(faults) or ctids)
