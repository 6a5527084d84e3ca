"""A copy that is rebuilt must store clones once, with their history, though the files that they were made from are gone.

Promise: a host that returns with an empty disk of the same size catches up.
"""

import shutil
import signal

import rig
from _clones import await_retirement, check_stored_once, make_clones
from _room import require

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    make_clones(cluster.connect("h0"))
    await_retirement(cluster)
    victims = cluster.processes(host="h2")
    cluster.signal(victims, signal.SIGSTOP)
    for folder in (cluster.dir / "h2").glob("segment-*"):
        shutil.rmtree(folder)
    cluster.signal(victims)
    require(cluster.heal, "the cluster is whole")
    check_stored_once(cluster, 3)
