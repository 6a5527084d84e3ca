"""A driver's batch of short INSERTs each store a long text that the server computes. Together the texts are more than the coordinator's cap,
which it must keep. So must one INSERT with the same rows in its VALUES."""

import psycopg
import rig
from _caps import Watch
from _crowds import small_coordinators

ROWS, LENGTH = 750, 400_000

with small_coordinators() as cluster, Watch(cluster) as watch:
    session = cluster.connect()
    session.execute("CREATE TABLE t (n int, filler text)")
    # Sent at once, as JDBC and asyncpg do, so that no pause of the client's ends the batch early.
    wire = session.pgconn
    wire.enter_pipeline_mode()
    wire.send_prepare(b"", b"INSERT INTO t VALUES ($1, repeat($2, $3))", [23, 25, 23])
    for n in range(ROWS):
        wire.send_query_prepared(b"", [str(value).encode() for value in (n, "x", LENGTH)])
    wire.pipeline_sync()
    wire.nonblocking = 0
    wire.flush()
    while wire.status == psycopg.pq.ConnStatus.OK and ((result := wire.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC):
        pass
    session = cluster.connect()
    as_one = rig.attempt(session, "INSERT INTO t VALUES " + ", ".join(f"({n}, repeat('x', {LENGTH}))" for n in range(ROWS)))
    stored = rig.attempt(session, "SELECT count(*), count(DISTINCT n), sum(length(filler)) FROM t")
    faults = watch.faults()
    rig.verdict(
        faults or stored != [(2 * ROWS, ROWS, 2 * ROWS * LENGTH)], f"one INSERT gave {as_one}, the table has {stored}, and {faults or 'no cap was passed'}"
    )
