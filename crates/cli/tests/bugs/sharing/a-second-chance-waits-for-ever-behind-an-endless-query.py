"""A query that was refused memory waits for its second chance, while an endless query holds the memory that it asks for.
It should be tried without that memory, and a medium query should not wait behind it. Here it is refused again, so its last chance waits.
Cause: it waited for half of the pool without a limit (crates/dispatch/src/attempt.rs), and no long query or load could pass it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

TIMEOUT = 120
TOO_WIDE = "SELECT " + ", ".join(f"repeat(s, 15000000 + {n})" for n in range(20)) + " FROM t WHERE k = 1 AND s = 'x'"


def start_and_await(sql, is_so):
    session = cluster.connect()
    pid = session.info.backend_pid
    outcome = pool.submit(rig.attempt, session, sql)
    deadline = time.monotonic() + TIMEOUT
    while not db.execute(f"SELECT FROM gp_stat_queries WHERE pid = {pid} AND {is_so}").rowcount and not outcome.done():
        if time.monotonic() > deadline:
            rig.verdict(True, f"no query has {is_so}")
        time.sleep(0.1)


with ThreadPoolExecutor() as pool, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect(options=f"-c statement_timeout={TIMEOUT}s")
    db.execute("CREATE TABLE t AS SELECT 1 AS k, repeat('x', n) AS s FROM generate_series(1, 400) n DISTRIBUTED BY (k)")
    db.execute("CREATE TABLE other AS SELECT n FROM generate_series(1, 400000) n DISTRIBUTED BY (n)")
    # A long plan raises a query's minimum.
    start_and_await(f"SELECT pg_sleep(1000 + length(s)) FROM t WHERE s <> '{'y' * 12_000_000}'", "state = 'running'")
    start_and_await(TOO_WIDE, "attempt = 3")
    answer = rig.attempt(db, "SELECT count(DISTINCT md5(n::text)) FROM other")
rig.verdict(answer != [(400_000,)], f"the medium query gave {answer}")
