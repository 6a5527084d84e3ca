"""Rows are deleted, and then the table is granted. EXPLAIN prints their commonest value: "Filter: event.account = 987654321".

A file's statistics count its deleted rows until it is compacted. The value should not be shown.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("""
        CREATE USER ann;
        CREATE TABLE event (id int, account bigint) DISTRIBUTED BY (id);
        INSERT INTO event SELECT n, CASE WHEN n % 2 = 0 THEN 987654321 ELSE n END FROM generate_series(1, 1200000) n""")
    admin.execute("DELETE FROM event WHERE account = 987654321; ANALYZE event; GRANT SELECT ON event TO ann")
    numbered = "SELECT id, row_number() OVER (PARTITION BY account ORDER BY id) AS visit FROM event"
    plan = cluster.connect(user="ann").execute(f"EXPLAIN SELECT max(visit + id) FROM ({numbered}) s").fetchall()
    leaked = [row[0].strip() for row in plan if "987654321" in row[0]]
    rig.verdict(leaked, f"the plan shows: {leaked}")
