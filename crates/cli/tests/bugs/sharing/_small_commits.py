"""Makes small commits beside something that holds an old snapshot, on segments of the smallest cap."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import rig

COMMITS, WRITERS = 2400, 8


@contextmanager
def cluster_with_a_feed():
    with rig.Cluster("--segment-memory", "64MiB", hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE feed (id int, day int) DISTRIBUTED BY (id) PARTITION BY RANGE (day) (START (0) END (20) EVERY (1))")
        db.execute("INSERT INTO feed SELECT 1, generate_series(0, 19)")
        yield cluster


def failures_of_small_commits(cluster, timeout="2min"):
    """They make more files than a segment can track."""

    def write(_):
        own = cluster.connect(options=f"-c statement_timeout={timeout}")
        outcomes = (rig.attempt(own, "INSERT INTO feed SELECT 1, d FROM generate_series(0, 19) d") for _ in range(COMMITS // WRITERS))
        return next((outcome for outcome in outcomes if outcome != "INSERT 0 20"), None)

    with ThreadPoolExecutor(WRITERS) as pool:
        return set(pool.map(write, range(WRITERS))) - {None}
