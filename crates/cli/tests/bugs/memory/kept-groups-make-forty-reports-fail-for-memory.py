"""A report has 36 monthly totals for each of 2,500 shippers. Forty analysts run it at once, each with another weight, and a third of them got 53200.

Promise: reuse costs nothing but time.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rig

ANALYSTS = 40
TOTALS = ", ".join(f"sum(amount) FILTER (WHERE month = {n}) AS m{n}" for n in range(36))
REPORT = f"SELECT * FROM (SELECT shipper, {TOTALS} FROM invoice_line GROUP BY shipper) t ORDER BY m1 * %d DESC NULLS LAST, shipper LIMIT 10"


def reports(first):
    start = threading.Barrier(ANALYSTS)

    def report(weight):
        with cluster.connect() as session:
            start.wait()
            outcome = rig.attempt(session, REPORT % weight)
            return "ok" if outcome == right else f"{outcome!s:.60}"

    with ThreadPoolExecutor(ANALYSTS) as pool:
        return Counter(pool.map(report, range(first, first + ANALYSTS)))


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE invoice_line AS SELECT i AS id, i % 2500 AS shipper, i % 1000 AS amount, i % 36 AS month FROM generate_series(1, 20000000) i")
    right = session.execute(REPORT % 1).fetchall()
    for weight in (2, 3, 4):
        session.execute(REPORT % weight)
    outcomes = reports(1000)
    rig.verdict(outcomes["ok"] != ANALYSTS, f"the reports gave {dict(outcomes)}")
