"""Many queries are estimated as short, and then spend minutes in one call of a function. A look-up should not wait a minute behind them.
Cause: a recalled query had to prove by its own work that it was long, and a batch's time was counted only once it had ended.
"""

import time

import rig

CROWD = 60
JOINS = "FROM t t0 " + " ".join(f"JOIN t t{n} ON t{n}.k = t{n - 1}.n" for n in range(1, 6))
SLOW = f"SELECT max(length(regexp_replace(body, 'a(.*z)?', t0.n::text, 'g'))) {JOINS} JOIN note ON note.id = t5.n"
# It needs more than they can have left over.
LOOK_UP = f"SELECT count(*) {JOINS} JOIN t t6 ON t6.k = t5.n JOIN t t7 ON t7.k = t6.n JOIN t t8 ON t8.k = t7.n"

with rig.Cluster("--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("""CREATE TABLE t AS SELECT n, n AS k FROM generate_series(1, 10) n DISTRIBUTED BY (n);
        CREATE TABLE note AS SELECT 1 AS id, repeat('a', 300000) AS body DISTRIBUTED BY (id)""")
    processes = cluster.processes()
    crowd = [cluster.connect() for _ in range(CROWD)]
    for connection in crowd:
        connection.pgconn.send_query(SLOW.encode())
    # By then they have overstayed, and moved to the long lane as far as that has room.
    time.sleep(5)
    # Any query is taken for long after a minute.
    session.execute("SET statement_timeout = '45s'")
    began = time.monotonic()
    answer = rig.attempt(session, LOOK_UP)
    took = time.monotonic() - began
    cluster.signal(processes)
rig.verdict(answer != [(10,)], f"the look-up gave {answer} after {took:.1f} s")
