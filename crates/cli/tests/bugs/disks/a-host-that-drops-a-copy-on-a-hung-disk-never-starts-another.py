"""A copy is moved away from a disk that hangs, and its process cannot exit. Its host must still start a stand-in on its other disk.

Promise: when one of a host's several disks fails, only its own copies are lost.
"""

import rig
from _disk_hosts import restart_on_disks
from _loop_disks import disk, hanging
from _room import require


def is_written():
    try:
        with cluster.connect(connect_timeout=10, options="-c statement_timeout=15s") as session:
            return rig.attempt(session, "INSERT INTO payment SELECT generate_series(1, 100)") == "INSERT 0 100"
    except rig.psycopg.OperationalError:
        return False


with disk() as bad, disk() as sound, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    restart_on_disks(cluster, "h2", [bad, sound])
    cluster.connect().execute("CREATE TABLE payment (id int) DISTRIBUTED BY (id)")
    (segment,) = [int(folder.name.partition("-")[2]) for folder in bad.glob("segment-*")]
    (elsewhere,) = {"h0", "h1"} - {copy["host"] for copy in cluster.processes(segment=segment)}
    with hanging(bad):
        require(is_written, "writes go on without the disk")
        cluster.connect().execute(f"SELECT gp_move_home({segment}, 'h2', '{elsewhere}')")
        require(lambda: (status := cluster.status())["healthy"] and status["would_not_survive"] == [], "the copy has moved")
        cluster.signal(cluster.processes(host="h1"))
        require(is_written, "writes go on without h1")
rig.verdict(False, "the host started a stand-in")
