"""Both copies of the one segment that has a table's rows are paused. `pg_stats` should fail and name it, and it gave no row and no error.
Cause: crates/dispatch/src/statistics.rs let segments without rows stand in for it, and kept what they said.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig


def read(connection, table):
    try:
        return connection.execute(f"SELECT attname FROM pg_stats WHERE tablename = '{table}'").fetchall()
    except psycopg.Error as error:
        return error.sqlstate, error.diag.message_primary


with ThreadPoolExecutor() as pool, rig.Cluster(segments_per_host=1) as cluster:
    db, other, ann = (cluster.connect() for _ in range(3))
    db.execute("CREATE TABLE spread AS SELECT n FROM generate_series(1, 1000) n DISTRIBUTED BY (n)")
    db.execute("CREATE TABLE fresh (n int) DISTRIBUTED BY (n); CREATE TABLE once_empty (n int) DISTRIBUTED BY (n)")
    db.execute("CREATE ROLE ann; GRANT SELECT ON fresh TO ann")
    ann.execute("SET ROLE ann")
    assert read(other, "once_empty") == []
    for table in ("fresh", "once_empty"):
        db.execute(f"INSERT INTO {table} SELECT n FROM spread WHERE gp_segment_id = 3")
    cluster.signal(cluster.processes(segment=3), signal.SIGSTOP)
    during = list(pool.map(read, [db, ann, other], ["fresh", "fresh", "once_empty"]))
    estimated = read(db, "spread")
    cluster.signal(cluster.processes(segment=3), signal.SIGCONT)
    assert cluster.heal()
    after = [read(db, "fresh"), read(other, "once_empty")]
is_right = during == [("57P03", "segment 3 is unavailable")] * 3 and [estimated, *after] == [[("n",)]] * 3
rig.verdict(not is_right, f"pg_stats gave {during}, {estimated} for a table on every segment, and afterwards {after}")
