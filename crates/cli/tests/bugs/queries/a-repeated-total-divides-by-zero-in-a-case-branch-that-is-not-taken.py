"""A report whose CASE keeps a division from being made gave its answer once, and 22012 from its second run on.

Promise: a CASE guards an error, and reuse raises none. Control: the same with `ledgerline.reuse = off`.
"""

import rig

SETUP = """
CREATE TABLE event (id int, shop int, late bool, amount numeric(9, 2), note text) DISTRIBUTED BY (id);
INSERT INTO event SELECT n, n % 50, n % 7 = 0, n % 1000 / 10.0, 'note ' || n % 1000 FROM generate_series(1, 12000000) n;
CREATE TABLE shop (id int, kind text);
INSERT INTO shop SELECT n, 'open' FROM generate_series(0, 49) n;
ANALYZE"""
# No note has these words, and no shop is closed.
QUERIES = [
    """SELECT CASE WHEN EXISTS (SELECT FROM shop WHERE kind = 'closed') THEN 100 * count(*) FILTER (WHERE late) / count(*) END
       FROM event WHERE note LIKE '%closed%'""",
    """SELECT (SELECT 100 * late / n FROM shop WHERE kind = 'closed')
       FROM (SELECT count(*) FILTER (WHERE late) AS late, count(*) AS n FROM event WHERE note LIKE '%closed%') totals""",
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, fresh = cluster.connect(), cluster.connect(options="-c ledgerline.reuse=off")
    db.execute(SETUP)
    failures = []
    for query in QUERIES:
        for run in range(1, 5):
            if (control := rig.attempt(fresh, query)) != [(None,)]:
                rig.undecided(f"without reuse the query gave {control}")
            if (outcome := rig.attempt(db, query)) != control:
                failures.append(f"query {QUERIES.index(query) + 1}, run {run}: {outcome}")
            # Otherwise the next run would get the kept answer.
            db.execute("INSERT INTO event VALUES (0, 0, false, 0, 'one more')")
rig.verdict(failures, f"without reuse every run gave NULL; with it, these did not: {failures}")
