"""Forty analysts each read a page of a report with 9,000 customers and a count for each month. Once it had been run twice, half of them got 53200.

Promise: reuse costs nothing but time. Control: the same with `ledgerline.reuse = off`.
"""

import _wide_report as report
import rig

COLUMNS = [f"count(*) FILTER (WHERE day / 31 = {month})" for month in range(12)]
ALL_ANSWERED = {"a page": report.ANALYSTS}

with report.cluster() as cluster:
    db = cluster.connect(on="h0")
    db.execute(report.SETUP)
    if (control := report.read_together(cluster, COLUMNS, "off")) != ALL_ANSWERED:
        rig.undecided(f"without reuse they got {control}")
    for number in (100, 101):
        db.execute(report.page(COLUMNS, number))
    outcomes = report.read_together(cluster, COLUMNS, "on")
rig.verdict(outcomes != ALL_ANSWERED, f"without reuse they got {control}, and with it {outcomes}")
