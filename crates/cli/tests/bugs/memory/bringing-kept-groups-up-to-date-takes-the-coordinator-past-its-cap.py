"""Forty analysts each read a page of a report with 9,000 customers and a flag for each of 100 days. The coordinator passed its cap of 1 GiB.

Promise: no process exceeds its memory cap.
"""

import _caps
import _wide_report as report
import rig

COLUMNS = [f"bool_or(day = {day})" for day in range(100)]

with report.cluster() as cluster, _caps.Watch(cluster) as watch:
    db = cluster.connect(on="h0")
    db.execute(report.SETUP)
    for number in (100, 101):
        db.execute(report.page(COLUMNS, number))
    db.execute(report.ONE_MORE_ROW)
    outcomes = report.read_together(cluster, COLUMNS, "on")
    faults = watch.faults()
rig.verdict(faults or outcomes != {"a page": report.ANALYSTS}, f"they got {outcomes}, and {faults or 'no process passed its cap'}")
