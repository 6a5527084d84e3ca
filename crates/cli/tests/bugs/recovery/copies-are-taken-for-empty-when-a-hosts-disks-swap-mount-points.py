"""Hosts with two `--disk`s come back with the disks under each other's mount points. No copy may begin anew.

At first the disk that has its folder is not even mounted, and the copy must wait for it. Then every commit must be there, in one folder for each copy.
"""

import rig
from _data_disks import HOSTS, cluster_with_disks, start_with
from _hosts import kill
from _lost_segments import archive_held, expect_back, run, until


def folders():
    return [folder for host in HOSTS for folder in disks[host][0].parent.glob("*/segment-*")]


with cluster_with_disks(11000) as (cluster, disks):
    run(cluster, "CREATE TABLE payment AS SELECT generate_series(1, 1000) AS id DISTRIBUTED BY (id)")
    with archive_held(cluster):
        run(cluster, "INSERT INTO payment SELECT generate_series(1001, 2000)")
        until("each segment had two copies", lambda: len(folders()) == 6)
        kill(cluster, *HOSTS)
        for host in HOSTS:
            a, b = disks[host]
            a.rename(a.with_name("unmounted"))
            b.rename(a)
            start_with(cluster, host, disks[host])
        until("a copy waited for its disk", lambda: "which does not work" in cluster.logs() or len(folders()) > 6)
        if len(folders()) > 6:
            rig.verdict(True, f"copies have begun anew: {folders()}")
        for a, b in disks.values():
            a.with_name("unmounted").rename(b)
        expect_back(cluster, "SELECT count(*) FROM payment WHERE random() < 2", [(2000,)])
    is_tidy = rig.processes.wait_for(lambda: len(folders()) == 6, 180, every=0.5)
    rig.verdict(not is_tidy, f"the disks have {len(folders())} folders")
