"""Queries that take milliseconds are slowed only by full links. Admission takes them for misjudged, and has them start again, so they
send their rows over those links twice. docs/promises.md says that no live query is given up on full links.
Cause: crates/admission/src/recall.rs held a query's estimate against the time since it began, whatever it waited for.
"""

from concurrent.futures import ThreadPoolExecutor

import _machines
import rig

CROWD = 60
ROWS = 6000
QUERY = "SELECT count(DISTINCT a.s || b.s) FROM t a JOIN t b ON a.k = b.k"

with _machines.Machines("abc", settings='segment_memory = "96MiB"') as cluster, ThreadPoolExecutor(CROWD) as pool:
    sessions = [cluster.connect() for _ in range(CROWD)]
    sessions[0].execute(f"CREATE TABLE t AS SELECT n, -n AS k, md5(n::text) AS s FROM generate_series(1, {ROWS}) n DISTRIBUTED BY (n)")
    sessions[0].execute("ANALYZE t")
    for name in cluster.names:
        _machines.sh(*cluster.on(name), *"tc qdisc add dev eth0 root tbf rate 4mbit burst 16k latency 50ms".split())
    answers = list(pool.map(lambda session: rig.attempt(session, QUERY), sessions))
    logs = "".join(path.read_text() for path in cluster.dir.glob("*/logs/coordinator*"))
    restarts, wrong = logs.count("stopped to free its memory"), [answer for answer in answers if answer != [(ROWS,)]]
    rig.verdict(restarts or wrong, f"{restarts} queries started again, and {len(wrong)} did not answer")
