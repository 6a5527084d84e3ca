"""A host was silent while a table's statistics were gathered. A unique key then seemed to repeat, so joins gave up their packed table, for good.

Promise: docs/guide.md, "nobody has to run ANALYZE". One segment has far more than its share of the rows, so only whole statistics give the true count.
"""

import re
import signal

import rig
from harness.processes import wait_for

ROWS = 300_000


def estimate(sql):
    return int(re.search(r"rows=(\d+)", session.execute(f"EXPLAIN {sql}").fetchone()[0])[1])


with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    session = cluster.connect(on="h0")
    session.execute("CREATE TABLE probe AS SELECT generate_series(1, 100) AS shipper DISTRIBUTED BY (shipper)")
    [silent] = cluster.processes(host="h3", role="primary")
    [(hot,)] = session.execute(f"SELECT min(shipper) FROM probe WHERE gp_segment_id = {silent['segment']}").fetchall()
    session.execute("CREATE TABLE event (id int, shipper int) DISTRIBUTED BY (shipper)")
    session.execute(f"INSERT INTO event SELECT n, CASE WHEN n % 3 = 0 THEN n ELSE {hot} END FROM generate_series(1, {ROWS}) n")
    copies = [process for process in cluster.processes() if process.get("segment") == silent["segment"]]
    cluster.signal(copies, signal.SIGSTOP)
    partial = estimate("TABLE event")
    cluster.signal(copies, signal.SIGCONT)
    if partial > ROWS / 2 or not cluster.heal():
        rig.undecided(f"without a segment the estimate was {partial}, or the cluster did not heal")
    rig.verdict(not wait_for(lambda: estimate("TABLE event") == ROWS, 60), f"the estimate was {partial}, and is now {estimate('TABLE event')}")
