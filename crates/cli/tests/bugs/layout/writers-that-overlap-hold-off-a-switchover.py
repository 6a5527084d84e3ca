"""Three clients each keep a writing transaction open for 4 s at a time, out of step, while a host without a coordinator is drained.

Its primary should switch over, with no transaction rolled back. Instead new writers were never held back for over 2 s, so `drain`, `rebalance` and `retire` waited for ever.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig

CLIENTS, SECONDS, ROWS = 3, 4, 100


def write(number: int) -> int:
    time.sleep(number * SECONDS / CLIENTS)
    commits = 0
    with cluster.connect() as session:
        while not done.is_set():
            with session.transaction():
                session.execute(f"INSERT INTO t SELECT generate_series(1, {ROWS})")
                has_written[number].set()
                done.wait(SECONDS)
            commits += 1
    return commits


done = threading.Event()
has_written = [threading.Event() for _ in range(CLIENTS)]
with rig.Cluster(segments_per_host=1) as cluster, ThreadPoolExecutor(CLIENTS) as threads:
    cluster.connect().execute("CREATE TABLE t (n int) DISTRIBUTED BY (n)")
    commits = threads.map(write, range(CLIENTS))
    try:
        assert all(event.wait(60) for event in has_written)
        drained = cluster.command("drain", "--host", "h3", "--timeout", "150")
    finally:
        done.set()
    expected = [(ROWS * sum(commits),)]
    got = rig.attempt(cluster.connect(), "SELECT count(*) FROM t")
    rig.verdict(drained.returncode != 0 or got != expected, f"the drain exited with {drained.returncode}: {drained.stderr.strip()[-120:]}; {got} rows of {expected}")
