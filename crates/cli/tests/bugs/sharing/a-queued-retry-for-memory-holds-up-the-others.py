"""A query that was refused memory waits in the queue for its second chance, behind a long query. Another, which needs no segment, then waits for as long.
Cause: there was one permit for all such retries, and it was taken before admission (crates/dispatch/src/query.rs).
"""

import threading
import time

import rig


def too_wide(columns):
    return "SELECT " + ", ".join(f"repeat(s, 15000000 + {n})" for n in range(columns))


def start_and_await(sql, state, attempt):
    session = cluster.connect()
    pid = session.info.backend_pid
    threading.Thread(target=rig.attempt, args=[session, sql], daemon=True).start()
    deadline = time.monotonic() + 60
    while (found := rig.attempt(db, f"SELECT state, attempt FROM gp_stat_queries WHERE pid = {pid}")) != [(state, attempt)]:
        if time.monotonic() > deadline:
            rig.undecided(f"a query is {found}, and not {state}")
        time.sleep(0.1)


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect(options="-c statement_timeout=30s")
    db.execute("CREATE TABLE t AS SELECT 1 AS k, repeat('x', n) AS s FROM generate_series(1, 400) n DISTRIBUTED BY (k)")
    # A long plan raises a query's minimum.
    start_and_await(f"SELECT pg_sleep(length(s)) FROM t WHERE s <> '{'y' * 12_000_000}'", "running", 1)
    start_and_await(f"{too_wide(20)} FROM t WHERE k = 1 AND s = 'x'", "queued", 2)
    answer = rig.attempt(db, f"{too_wide(80)} FROM (SELECT generate_series(1, 1)::text AS s) x")
    rig.verdict(answer != "53200", f"a query on the coordinator alone gave {answer}")
