"""300 sessions of one coordinator run endless DO blocks, constants, and functions for each row of a table.
Another should still log in, query, commit and end them all, and the coordinator should stay under its cap.
Cause: they held the threads that all sessions share. And a query that calls a function for each row was admitted as a short one.
"""

import threading

import rig

TIMEOUT = 60
CAP_MIB = 1024
STATEMENTS = [
    b"DO 'DECLARE x int; BEGIN x := endless(1); END'",
    b"SELECT regexp_count(repeat('a', 1000000), 'a(.*z)?')",
    b"SELECT sum(endless(n)) FROM t",
]
answers = []


def serve_another():
    other = cluster.connect(on="h0", connect_timeout=TIMEOUT)
    while other.execute("SELECT count(*) FROM pg_stat_activity WHERE state = 'active'").fetchone()[0] < len(busy) // 2:
        pass
    answers.append(rig.attempt(other, "INSERT INTO t VALUES (0)"))
    answers.append(rig.attempt(other, "SELECT n FROM t WHERE n = 0"))
    others = "FROM pg_stat_activity WHERE pid <> pg_backend_pid()"
    while other.execute(f"SELECT count(pg_terminate_backend(pid)) {others}").fetchone()[0]:
        pass
    answers.append("all ended")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    processes = cluster.processes()
    busy = [cluster.connect(on="h0") for _ in range(300)]
    busy[0].execute("CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n DISTRIBUTED BY (n)")
    busy[0].execute("CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN LOOP n := (n + 1) % 7; END LOOP; END'")
    for number, connection in enumerate(busy):
        connection.pgconn.send_query(STATEMENTS[number % len(STATEMENTS)])
    serving = threading.Thread(target=serve_another, daemon=True)
    serving.start()
    serving.join(TIMEOUT)
    seen = list(answers)
    peaks = [rig.peak_mib(process) for process in processes]
    cluster.signal(processes)
is_sound = seen == ["INSERT 0 1", [(0,)], "all ended"] and all(peak and peak <= CAP_MIB for peak in peaks)
rig.verdict(not is_sound, f"within {TIMEOUT} s another session got {seen}; the peaks are {peaks} MiB")
