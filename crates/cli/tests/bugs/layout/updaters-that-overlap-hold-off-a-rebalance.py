"""Two clients update their own rows of a replicated table in transactions of five seconds, which overlap. A host is added.

`rebalance` may pause writers for 30 s, so it should end, with the table on the new host and every update in it.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig

OVERLAP_SECONDS = 2.5


def keep_updating(row: int) -> int:
    """Returns how many updates have committed."""
    writer, commits = cluster.connect(), 0
    time.sleep(row * OVERLAP_SECONDS)
    while not has_ended.is_set():
        writer.execute(f"BEGIN; UPDATE rate SET value = value + 1 WHERE id = {row}")
        time.sleep(2 * OVERLAP_SECONDS)
        writer.execute("COMMIT")
        commits += 1
    return commits


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    db, has_ended = cluster.connect(), threading.Event()
    db.execute("CREATE TABLE rate (id int PRIMARY KEY, value int) DISTRIBUTED REPLICATED; INSERT INTO rate VALUES (0, 0), (1, 0)")
    updaters = [pool.submit(keep_updating, row) for row in range(2)]
    try:
        cluster.options[cluster.options.index("--hosts") + 1] = "4"
        cluster.up()
        done = cluster.command("rebalance", "--timeout", "170")
    finally:
        has_ended.set()
    commits = sum(updater.result() for updater in updaters)
    found = db.execute("SELECT numsegments, (SELECT sum(value) FROM rate) FROM gp_distribution_policy WHERE localoid = 'rate'::regclass").fetchone()
    rig.verdict(done.returncode != 0 or found != (4, commits), f"rebalance exited with {done.returncode}; width and sum are {found} after {commits} commits")
