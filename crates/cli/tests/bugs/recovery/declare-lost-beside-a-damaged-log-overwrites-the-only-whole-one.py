"""One coordinator's host is down for a while, and the other two commit. The power fails. One of those stays off, and the other's `raft.redb` is damaged.

A truthful `declare-lost` for the one that is off must not make a majority of the short log and the empty one. It did, and when that host returned, its log was overwritten.
"""

import rig
from _hosts import ask, start
from _lost_logs import PATIENCE, leave_h0_the_only_whole_log

with rig.Cluster(segments_per_host=1) as cluster:
    leave_h0_the_only_whole_log(cluster)
    declared = cluster.command("declare-lost", "--host", "h0")
    if "--accept-loss" not in declared.stderr:
        rig.verdict(True, f"the declaration was not refused for the damaged log: {declared.stdout}{declared.stderr}")
    start(cluster, "h0")
    count = ask(cluster, "SELECT count(*) FROM all_paid", PATIENCE)
    rig.verdict(count != [(200,)], f"with every host back, the count of 200 rows gives {count}")
