"""On small segments, a query that needs most of the pool, and cannot spill it, answers alone but gets 53200 beside a long query.
It should wait for that query to end, and then answer.
Cause: its second chance was promised only half of the pool, and was its last (crates/dispatch/src/query.rs).
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

QUERY = "SELECT length(string_agg(s, '')) FROM t WHERE n <= 3300 GROUP BY k"
ANSWER = [(3_300_000,)]
# A long plan raises a query's minimum.
NEIGHBOUR = f"SELECT pg_sleep(600 * n) FROM t WHERE n = 1 AND s <> '{'y' * 1_150_000}'"


def start_and_await(session, sql, is_so):
    pid = session.info.backend_pid
    outcome = pool.submit(rig.attempt, session, sql)
    while not admin.execute(f"SELECT FROM gp_stat_queries WHERE pid = {pid} AND {is_so}").rowcount and not outcome.done():
        time.sleep(0.1)
    return outcome


def beside_a_neighbour():
    neighbour = cluster.connect()
    start_and_await(neighbour, NEIGHBOUR, "state = 'running' AND elapsed_ms > 1000")
    outcome = start_and_await(cluster.connect(), QUERY, "attempt = 3")
    neighbour.cancel()
    return outcome.result()


with ThreadPoolExecutor() as pool, rig.Cluster("--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE TABLE t AS SELECT 1 AS k, n, repeat('x', 1000) AS s FROM generate_series(1, 20000) n DISTRIBUTED BY (k)")
    # A background job may happen to hold the rest of the pool, which nobody is promised.
    is_answered = any(beside_a_neighbour() == ANSWER for _ in range(5))
    alone = rig.attempt(admin, QUERY)
rig.verdict(not is_answered, f"it was {'not ' * (not is_answered)}answered beside another, and gave {alone} alone")
