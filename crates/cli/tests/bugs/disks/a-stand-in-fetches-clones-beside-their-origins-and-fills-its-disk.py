"""A stand-in must fetch the bytes of a table and its clones once, though it fetches several files at a time.

Promise: a rebuild never fills the disks.
"""

import rig
from _clones import check_stored_once, make_clones
from _room import require

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect("h0")
    make_clones(db)
    db.execute("CREATE TABLE generation_5 CLONE generation_4")
    cluster.signal(cluster.processes(host="h2"))
    whole = "SELECT count(*) FROM gp_segment_configuration WHERE content >= 0 AND mode = 's' AND status = 'u' AND hostname <> 'h2'"
    require(lambda: rig.attempt(db, whole) == [(6,)], "the stand-ins are whole")
    check_stored_once(cluster, 3)
