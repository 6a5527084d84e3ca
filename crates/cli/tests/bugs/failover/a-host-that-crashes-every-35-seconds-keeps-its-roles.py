"""The segment processes of one host die every 35 s, and the host starts them again. Their mirrors are sound.

After three such deaths the host should be kept from its roles, as when they come faster, so that a query of 45 s can end.
Instead its copies are primaries again within seconds of each: `Restarts` forgets a death after a life of 30 s.
"""

import time

from rig import Cluster, verdict

PERIOD = 35

with Cluster(segments_per_host=1) as cluster:
    for death in range(3):
        time.sleep(PERIOD if death else 0)
        cluster.signal([process for process in cluster.processes(host="h3") if process["role"] != "host"])
    time.sleep(5)
    is_trusted = cluster.heal(PERIOD - 5) and cluster.processes(host="h3", role="primary")
    verdict(bool(is_trusted), f"before its fourth death, the host {'has its' if is_trusted else 'has no'} primary back")
