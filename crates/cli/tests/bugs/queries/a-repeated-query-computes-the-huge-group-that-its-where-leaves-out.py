"""A view counts pairs of rows for each truck, and a query leaves out the truck 'Unknown', which has three tenths of the rows.
From its second run on, it also made the 200 billion pairs of that truck.

Promise: reuse turns no answer into a hang. Control: the same with `ledgerline.reuse = off`.
"""

import time

import rig

SETUP = """
CREATE TABLE leg (id int, truck text, miles int) DISTRIBUTED BY (id);
INSERT INTO leg SELECT n, CASE WHEN n % 10 < 3 THEN 'Unknown' ELSE 'T' || n % 4999 END, n::bigint * 7919 % 1000003 FROM generate_series(1, 1500000) n;
CREATE VIEW pairs AS SELECT a.truck, count(*) AS n FROM leg a JOIN leg b ON a.truck = b.truck AND (a.miles + b.miles) % 1000 = 0 GROUP BY 1;
ANALYZE"""
QUERY = "SELECT * FROM pairs WHERE lower(truck) <> 'unknown' ORDER BY n DESC, truck LIMIT 1"
PROCESSOR_SECONDS = 40

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, fresh = cluster.connect(), cluster.connect(options="-c ledgerline.reuse=off")
    db.execute(SETUP)
    runs = []
    for _ in range(3):
        began = time.monotonic()
        control = rig.attempt_within(PROCESSOR_SECONDS / 4, cluster, fresh, QUERY)
        if isinstance(control, str):
            rig.undecided(f"without reuse it gave {control}")
        seconds = time.monotonic() - began
        outcome = rig.attempt_within(PROCESSOR_SECONDS, cluster, db, QUERY)
        runs.append("right" if outcome == control else outcome)
        # Otherwise the next run would get the kept answer.
        db.execute("INSERT INTO leg VALUES (0, 'T1', 1)")
rig.verdict(set(runs) != {"right"}, f"without reuse it took {seconds:.1f} s; with it, three runs of at most {PROCESSOR_SECONDS} processor seconds gave {runs}")
