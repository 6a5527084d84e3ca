"""A client has `tcp_user_timeout`, as the printed DSNs do, and sends many statements behind one that waits for a lock.
If the coordinator takes nothing from the socket meanwhile, the client's kernel drops the connection.
"""

import threading

import psycopg
import rig

ROWS = 200

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    holder, sender = cluster.connect(), cluster.connect(tcp_user_timeout=25000)
    holder.execute("CREATE TABLE t (n int, filler text)")
    holder.execute("BEGIN; LOCK TABLE t")
    threading.Timer(33, holder.execute, ["COMMIT"]).start()
    try:
        sender.cursor().executemany("INSERT INTO t VALUES (%s, left(%s, 8))", [(n, f"{n:08}" * 40_000) for n in range(ROWS)])
    except psycopg.Error as error:
        rig.verdict(True, f"the sender got: {error}")
    stored = rig.attempt(sender, "SELECT count(DISTINCT n) FROM t WHERE filler::int = n")
    rig.verdict(stored != [(ROWS,)], f"the table has {stored} of {ROWS} rows")
