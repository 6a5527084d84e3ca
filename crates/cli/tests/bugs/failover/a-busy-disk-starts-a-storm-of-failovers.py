"""Many clients scan a table that is never cached, on a disk of 150 requests a second that all hosts share. Nothing is at fault.

No role should change, and no query should be run again. Instead each primary's reads queued for over a second, which it
reported as trouble, while its mirror read nothing and looked well. So they changed places, and then changed back.
The disk is a loop device in a mount namespace (`unshare`), so this takes root.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BINARY, missed, verdict

# isort: split
from benchmarks.cold import CagedCluster, metered
from harness.disk import Cage, Disk

CLIENTS = 24
COLUMNS = 12
ROWS = 2_000_000
IOPS = 150
SECONDS = 45
SHAPE = argparse.Namespace(hosts=3, segments_per_host=1, port=11000, binary=BINARY, scrub_rate=None, threads=16, segment_memory=None)


def scan(cluster: CagedCluster, client: int, until: float) -> set[tuple[int, ...]]:
    answers = set()
    while time.time() < until:
        answers.update(cluster.sql(f"SELECT {client % COLUMNS}, sum(c{client % COLUMNS} % 7) FROM t"))
    return answers


with tempfile.TemporaryDirectory() as folder, Disk(Path(folder), 4) as disk, Cage(disk) as cage, CagedCluster(SHAPE, disk.path / "cluster", cage) as cluster:
    columns = ", ".join(f"(random() * 1e9)::int AS c{column}" for column in range(COLUMNS))
    cluster.connect().execute(f"CREATE TABLE t AS SELECT i, {columns} FROM generate_series(1, {ROWS}) g(i) DISTRIBUTED BY (i)")
    right = {cluster.sql(f"SELECT {column}, sum(c{column} % 7) FROM t")[0] for column in range(COLUMNS)}
    changes_before = cluster.changes_of_role()
    restarts_before = cluster.restarts()
    disk.evict()
    cage.limit(iops=IOPS)
    until = time.time() + SECONDS
    with metered(disk) as used, ThreadPoolExecutor(CLIENTS) as pool:
        clients = [pool.submit(scan, cluster, client, until) for client in range(CLIENTS)]
        while time.time() < until:
            disk.evict()
            time.sleep(0.5)
        cage.limit()
    changes = cluster.changes_of_role() - changes_before
    restarts = (cluster.restarts() - restarts_before).total()
    is_right = not any(client.exception() or client.result() - right for client in clients)

if is_right and not changes and not restarts and used["reads"] < IOPS * SECONDS / 2:
    missed(f"the disk served only {used['reads']} reads, so it was not busy")
verdict(changes or restarts or not is_right, f"{changes} changes of role and {restarts} restarts in {used['reads']} reads; all answers right: {is_right}")
