"""A primary's home is moved while a statement that reads a table and calls setval is running. Nothing has failed, yet it gets 40001.
Cause: outside a drain, a former primary was dropped without waiting for its reads. Others are run again unseen, and this one cannot be.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

QUERY = "SELECT setval('s', max(n + length(pg_sleep(0.2)::text))) FROM t WHERE gp_segment_id = 0"

with rig.Cluster(hosts=4, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 400) n DISTRIBUTED BY (n); CREATE SEQUENCE s")
    (last,) = db.execute("SELECT max(n) FROM t WHERE gp_segment_id = 0").fetchone()
    old = cluster.processes(role="primary", segment=0)[0]["host"]
    new = min({f"h{n}" for n in range(4)} - {copy["host"] for copy in cluster.processes(segment=0)})
    answer = pool.submit(rig.attempt, cluster.connect(), QUERY)
    time.sleep(1)
    db.execute(f"SELECT gp_move_home(0, '{old}', '{new}')")
    rig.verdict(answer.result() != [(last,)], f"the statement gave {answer.result()}")
