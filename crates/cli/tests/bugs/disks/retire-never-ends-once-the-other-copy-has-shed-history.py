"""One copy has given up history, so its mirror leads. `retire` of that mirror's host must end all the same.

Promise: `retire` returns when the cluster is whole without that host.
"""

import rig
from _disks import small_disks
from _room import DISK_MIB, shed_on_primary

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, small_disks(cluster, DISK_MIB) as disks:
    shed_on_primary(cluster, cluster.connect("h0"), disks, 2)
    [leading] = cluster.processes(role="primary", segment=2)
    done = cluster.command("retire", "--host", leading["host"], "--timeout=170")
rig.verdict(bool(done.returncode), f"retire said: {done.stderr or done.stdout}")
