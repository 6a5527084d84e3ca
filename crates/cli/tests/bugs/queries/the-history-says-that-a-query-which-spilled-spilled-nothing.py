"""A report spills hundreds of megabytes on more than 32 segments, where reports come by way of hubs. `gp_query_history.spill_bytes` said 0.

Promise: docs/operating.md, "`spill_bytes` is the sum over all processes". Control: the same query under EXPLAIN ANALYZE, which waits for every report.
"""

import rig
from harness.processes import wait_for

QUERY = "SELECT count(*), sum(length(a.note || b.note)) FROM scan a JOIN scan b ON a.shipper = b.shipper AND a.other = b.id"
RUNS = 3

with rig.Cluster(hosts=9, segments_per_host=4) as cluster:
    session = cluster.connect()
    session.execute("SET ledgerline.reuse = 'check'")
    session.execute("CREATE TABLE scan AS SELECT 1 AS shipper, n AS id, n * 7919 % 4000000 AS other, repeat(md5(n::text), 2) AS note FROM generate_series(1::bigint, 4000000) n DISTRIBUTED BY (shipper)")
    session.execute("EXPLAIN ANALYZE " + QUERY)
    for _ in range(RUNS):
        session.execute(QUERY)
    spills = "SELECT spill_bytes >> 20 FROM gp_query_history WHERE query = %s"
    wait_for(lambda: len(session.execute(spills, [QUERY]).fetchall()) == RUNS, 60)
    [(control,)] = session.execute(spills, ["EXPLAIN ANALYZE " + QUERY])
    if not control:
        rig.undecided("the control spilled nothing")
    recorded = [megabytes for (megabytes,) in session.execute(spills, [QUERY])]
    rig.verdict(min(recorded) < control / 2, f"under EXPLAIN ANALYZE the history has {control} MiB, and for the query itself {recorded}")
