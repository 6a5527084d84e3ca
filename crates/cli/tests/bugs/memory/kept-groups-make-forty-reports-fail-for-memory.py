"""A report has 36 monthly totals for each of 2,500 shippers. Forty analysts run it at once, each with another weight, and a third of them got 53200.

Promise: reuse costs nothing but time. Control: the same with `ledgerline.reuse = off`.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rig

ANALYSTS, ROUNDS = 40, 3
TOTALS = ", ".join(f"sum(amount) FILTER (WHERE month = {n}) AS m{n}" for n in range(36))
REPORT = f"SELECT * FROM (SELECT shipper, {TOTALS} FROM invoice_line GROUP BY shipper) t ORDER BY m1 * %d DESC NULLS LAST, shipper LIMIT 10"


def reports(first, *settings):
    start = threading.Barrier(ANALYSTS)

    def report(weight):
        with cluster.connect() as session:
            for setting in settings:
                session.execute(setting)
            start.wait()
            outcome = rig.attempt(session, REPORT % weight)
            return "ok" if outcome == right else f"{outcome!s:.60}"

    with ThreadPoolExecutor(ANALYSTS) as pool:
        return Counter(pool.map(report, range(first, first + ANALYSTS)))


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE invoice_line AS SELECT i AS id, i % 2500 AS shipper, i % 1000 AS amount, i % 36 AS month FROM generate_series(1, 20000000) i")
    right = session.execute(REPORT % 1).fetchall()
    [leader] = cluster.processes(role="coordinator")
    if (without := reports(100, "SET ledgerline.reuse = off"))["ok"] != ANALYSTS:
        rig.undecided(f"without reuse, the reports gave {dict(without)}")
    before = rig.peak_mib(leader)

    for weight in (2, 3, 4):
        session.execute(REPORT % weight)
    for turn in range(1, ROUNDS + 1):
        if (kept := reports(1000 * turn))["ok"] != ANALYSTS:
            rig.verdict(True, f"without reuse all passed, at a peak of {before} MiB. With it, round {turn} gave {dict(kept)}, at {rig.peak_mib(leader)} MiB")
    rig.verdict(False, f"all reports passed {ROUNDS} times")
