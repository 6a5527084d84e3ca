"""Six queries spill at once. Each fits the disks alone, and together they do not. They should take turns, and instead some fail with 53100.

Cause: admission knows nothing of temporary files, and the query that held the most when the quota ran out was not run again.
Control: the query answers alone.
"""

from concurrent.futures import ThreadPoolExecutor

import rig
from _disks import small_disks

ROWS, CLIENTS = 600_000, 6
SORT = "SELECT count(h) FROM (SELECT lag(h) OVER (PARTITION BY n ORDER BY h) IS NULL AS h FROM (SELECT n, md5(n::text) || md5((-n)::text) || md5((n + 0.5)::text) AS h FROM t) x) y"
OPTIONS = "-c ledgerline.force_spill=on -c ledgerline.reuse=off"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, small_disks(cluster, 160), ThreadPoolExecutor(CLIENTS) as pool:
    cluster.connect().execute(f"CREATE TABLE t AS SELECT n FROM generate_series(1, {ROWS}) n DISTRIBUTED BY (n)")
    clients = [cluster.connect(options=OPTIONS) for _ in range(CLIENTS)]
    if (alone := rig.attempt(clients[0], SORT)) != [(ROWS,)]:
        rig.undecided(f"even alone the query gave {alone}")
    answers = list(pool.map(lambda client: rig.attempt(client, SORT), clients))
    rig.verdict(answers != [[(ROWS,)]] * CLIENTS, f"together they gave {answers}")
