"""Two queries that need no segment are refused memory. The first keeps the permit for its second chance for over 30 s.
The other should wait for that, and then answer.
Cause: its last chance, like its second, went on without the permit after 15 s (crates/dispatch/src/attempt.rs).
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import rig


def wide(columns, s):
    values = ", ".join(f"repeat(s, 15000000 + {n})" for n in range(columns))
    return f"SELECT {values} FROM (SELECT {s} OFFSET 0) x (s)"


def start_and_await(session, sql, is_so):
    pid = session.info.backend_pid
    outcome = pool.submit(rig.attempt, session, sql)
    while not admin.execute(f"SELECT FROM gp_stat_queries WHERE pid = {pid} AND {is_so}").rowcount and not outcome.done():
        time.sleep(0.1)
    return outcome


with ThreadPoolExecutor() as pool, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE SEQUENCE is_narrow")
    first = cluster.connect()
    own_record = f"gp_stat_queries WHERE pid = {first.info.backend_pid} AND state = 'running'"
    sleeps_when_run_again = f"CASE attempt WHEN 1 THEN 'x' ELSE pg_sleep(600 * attempt)::text END FROM {own_record}"
    start_and_await(first, wide(80, sleeps_when_run_again), "attempt = 2 AND state = 'running'")
    # It is too wide for the other half of the pool, until the sequence is set.
    outcome = start_and_await(cluster.connect(), wide(32, "CASE WHEN is_called THEN '' ELSE 'x' END FROM is_narrow"), "attempt = 3")
    wait([outcome], 20)
    admin.execute("SELECT setval('is_narrow', 1)")
    first.cancel()
    answer = outcome.result()
rig.verdict(isinstance(answer, str), f"the second query gave {answer if isinstance(answer, str) else 'its row'}")
