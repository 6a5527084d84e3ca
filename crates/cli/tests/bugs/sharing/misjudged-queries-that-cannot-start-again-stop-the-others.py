"""Crowds of queries that are estimated as short fill admission, from a standby. Others should be served, be they short or long, reads or writes.
The first crowd writes, and should write each row once. The second is slow only on its coordinator, after a call with an effect, and
should be neither failed nor run again. The third has an effect, and is slow on the segments, so only force stops it.
Cause: admission took no promise back (crates/admission/src/recall.rs).
"""

import time

import rig

TIMEOUT = 120
CROWD = 50
JOINS = "FROM t t0 " + " ".join(f"JOIN t t{n} ON t{n}.k = t{n - 1}.n" for n in range(1, 6))
OTHERS = {
    "SELECT count(*) FROM t": [(10,)],
    "UPDATE other SET k = k + 1 WHERE n = 1": "UPDATE 1",
    "SELECT count(DISTINCT md5(n::text)) FROM other": [(400_000,)],
}


def expect(sql, right):
    if (answer := rig.attempt(session, sql)) != right:
        rig.verdict(True, f"{sql} gave {answer}")


def start_crowd(name, sql):
    crowd = [cluster.connect(on=standby, application_name=name) for _ in range(CROWD)]
    for connection in crowd:
        connection.pgconn.send_query(sql.encode())
    # By then they have overstayed, and moved to the long lane as far as that has room.
    time.sleep(5)
    return crowd


with rig.Cluster("--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
    standby = cluster.processes(role="standby")[0]["host"]
    session = cluster.connect(options=f"-c statement_timeout={TIMEOUT}s")
    session.execute("""CREATE TABLE t AS SELECT n, n AS k FROM generate_series(1, 10) n DISTRIBUTED BY (n);
        CREATE TABLE other AS SELECT n, n AS k FROM generate_series(1, 400000) n DISTRIBUTED BY (n);
        CREATE TABLE sink (n int) DISTRIBUTED BY (n)""")

    # They sleep until a moment that is the same for every attempt.
    (end,) = session.execute("SELECT now() + interval '8 s'").fetchone()
    nap = f"pg_sleep(extract(epoch FROM '{end}'::timestamptz - clock_timestamp()) * (t0.n = 1)::int)::text"
    writers = start_crowd("writers", f"INSERT INTO sink SELECT t0.n + length({nap}) {JOINS}")
    expect("SELECT count(*) FROM t", [(10,)])
    for writer in writers:
        writer.pgconn.get_result()
    expect("SELECT count(*) FROM sink", [(10 * CROWD,)])

    callers = start_crowd("callers", f"SELECT pg_sleep(600 + length(set_config('app.n', t0.n::text, false))) {JOINS}")
    for sql, right in OTHERS.items():
        expect(sql, right)
    expect("SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = 'callers' AND state = 'active'", [(CROWD,)])

    slow = f"SELECT max(length(pg_sleep(600 + t0.n)::text)) AS n {JOINS}"
    setters = start_crowd("setters", f"SELECT set_config('app.n', n::text, false) FROM ({slow}) slow")
    # It needs more than they can have left over.
    expect(f"SELECT count(*) {JOINS} JOIN t t6 ON t6.k = t5.n JOIN t t7 ON t7.k = t6.n JOIN t t8 ON t8.k = t7.n", [(10,)])
    cluster.signal(cluster.processes())
rig.verdict(False, "the others were served")
