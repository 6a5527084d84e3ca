"""Many queries are estimated as short, and then run for minutes. A look-up of ten rows should not wait for them to end.
Cause: admission lets each into the short lane, and moves it out only while the long lane has memory for it. It takes no promise back.
"""

import time

import rig

JOINS = " ".join(f"JOIN t t{n} ON t{n}.k = t{n - 1}.n" for n in range(1, 6))
STATES = "SELECT count(*) FILTER (WHERE state = 'active'), count(*) FILTER (WHERE wait_event = 'admission') FROM pg_stat_activity"

with rig.Cluster("--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE t AS SELECT n, n AS k FROM generate_series(1, 10) n DISTRIBUTED BY (n)")
    processes = cluster.processes()
    busy = [cluster.connect() for _ in range(200)]
    for connection in busy:
        connection.pgconn.send_query(f"SELECT pg_sleep(300 + t0.n) FROM t t0 {JOINS}".encode())
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        active, waiting = session.execute(STATES).fetchone()
        if active > len(busy) and waiting > len(busy) // 2:
            break
        time.sleep(0.2)
    session.execute("SET statement_timeout = '10s'")
    answer = rig.attempt(session, "SELECT count(*) FROM t")
    cluster.signal(processes)
rig.verdict(answer != [(10,)], f"the look-up gave {answer}, behind {waiting} that waited for admission")
