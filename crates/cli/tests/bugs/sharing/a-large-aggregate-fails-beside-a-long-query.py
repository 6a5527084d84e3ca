"""On small segments, a query that needs most of the pool, and cannot spill it, gets 53200 beside a query that runs for over 30 s.
It answers alone, so it should wait for that query to end.
Cause: its last chance waits only 30 s for more than half of the pool (crates/dispatch/src/attempt.rs).
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import rig

QUERY = "SELECT length(string_agg(s, '')) FROM t WHERE n <= 3300 GROUP BY k"
ANSWER = [(3_300_000,)]
# A long plan raises a query's minimum.
NEIGHBOUR = f"SELECT pg_sleep(600 * n) FROM t WHERE n = 1 AND s <> '{'y' * 1_150_000}'"

with ThreadPoolExecutor() as pool, rig.Cluster("--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE TABLE t AS SELECT 1 AS k, n, repeat('x', 1000) AS s FROM generate_series(1, 20000) n DISTRIBUTED BY (k)")
    neighbour = cluster.connect()
    is_running = f"SELECT FROM gp_stat_queries WHERE pid = {neighbour.info.backend_pid} AND state = 'running' AND elapsed_ms > 3000"
    ended = pool.submit(rig.attempt, neighbour, NEIGHBOUR)
    while not admin.execute(is_running).rowcount and not ended.done():
        time.sleep(0.1)
    outcome = pool.submit(rig.attempt, cluster.connect(), QUERY)
    wait([outcome], 150)
    neighbour.cancel()
    beside = outcome.result()
    alone = rig.attempt(admin, QUERY)
rig.verdict(beside != ANSWER, f"it gave {beside} beside another, and {alone} alone")
