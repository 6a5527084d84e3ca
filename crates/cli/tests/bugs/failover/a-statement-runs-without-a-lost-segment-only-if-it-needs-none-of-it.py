"""Both copies of segment 3 are down. A statement whose constants name keys of other segments gives what it gave before. Any other gets 57P03.

Promise: docs/deploy.md: "Statements that need it fail with 57P03 and name it, and all others go on." And nothing is answered from part of the data.
Cause: a plan ran on one segment or on all.
Control: each statement is first run, and rolled back, with every host up.
"""

import rig
from _machines import eventually

with rig.Cluster(hosts=6, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE TABLE parcel (id int PRIMARY KEY, state int) DISTRIBUTED BY (id); INSERT INTO parcel SELECT n, n % 50 FROM generate_series(1, 2000) n;
        CREATE TABLE label (id int, code int UNIQUE) DISTRIBUTED BY (id); INSERT INTO label SELECT id, id FROM parcel;
        CREATE TABLE kind AS SELECT generate_series(0, 49) state DISTRIBUTED REPLICATED""")
    homes = dict(db.execute("SELECT gp_segment_id, array_agg(id ORDER BY id) FROM parcel GROUP BY 1"))
    (a, new_a), (b, new_b), (lost, new_lost) = (homes[segment][:2] for segment in (0, 5, 3))
    many = ", ".join(map(str, homes[0] + homes[2] + homes[5]))
    db.execute(f"DELETE FROM parcel WHERE id IN ({new_a}, {new_b}, {new_lost})")
    rows = f"VALUES ({a}, 70), ({b}, 71), ({new_a}, 72), ({new_b}, 73)"
    served = [
        f"SELECT * FROM parcel WHERE id IN ({a}, {b})",
        f"SELECT count(*) FROM parcel WHERE id = {a} OR id = {b} AND state >= 0",
        f"SELECT state, count(*) FROM parcel JOIN kind USING (state) WHERE id IN ({many}) GROUP BY 1",
        f"SELECT id FROM parcel WHERE id IN ({many}) ORDER BY id DESC LIMIT 9",
        f"SELECT * FROM ({rows}) v (id) LEFT JOIN parcel USING (id)",
        f"INSERT INTO parcel VALUES ({new_a}, 1), ({new_b}, 2)",
        f"INSERT INTO parcel VALUES ({new_a}, 1), ({b}, 2)",
        f"INSERT INTO parcel {rows} ON CONFLICT (id) DO UPDATE SET state = excluded.state",
        f"INSERT INTO parcel {rows} ON CONFLICT DO NOTHING RETURNING id",
        f"MERGE INTO parcel USING ({rows}) v (n, s) ON id = n WHEN MATCHED THEN UPDATE SET state = s WHEN NOT MATCHED THEN INSERT VALUES (n, s)",
        f"UPDATE parcel SET state = s FROM ({rows}) v (n, s) WHERE id = n",
        f"UPDATE parcel SET id = {new_b} WHERE id = {a}",
        f"DELETE FROM parcel WHERE id IN ({a}, {b})",
    ]
    refused = [
        f"SELECT * FROM parcel WHERE id IN ({a}, {lost})",
        f"SELECT * FROM parcel WHERE id = {a} OR state = 1",
        f"SELECT * FROM parcel WHERE id NOT IN ({a}, {b})",
        f"SELECT * FROM parcel LEFT JOIN ({rows}) v (id) USING (id)",
        f"SELECT * FROM parcel FULL JOIN ({rows}) v (id) USING (id)",
        f"SELECT * FROM parcel WHERE NOT EXISTS (SELECT FROM ({rows}) v (n) WHERE n = id)",
        f"SELECT * FROM (SELECT id, rank() OVER (ORDER BY id) FROM parcel) r WHERE id IN ({a}, {b})",
        f"INSERT INTO parcel VALUES ({new_a}, 1), ({new_lost}, 2)",
        f"UPDATE parcel SET id = {new_lost} WHERE id = {a}",
        f"INSERT INTO label VALUES ({a}, {lost}), ({b}, -1)",
        "INSERT INTO kind VALUES (50), (51)",
        "DELETE FROM kind",
    ]

    def outcome(sql):
        db.execute("BEGIN")
        told = [rig.attempt(db, it) for it in (sql, f"SELECT * FROM parcel WHERE id IN ({many})")]
        db.execute("ROLLBACK")
        return [sorted(it, key=str) if isinstance(it, list) else it for it in told]

    expected = {sql: outcome(sql) for sql in served} | {sql: ["57P03", "25P02"] for sql in refused}
    hosts = {process["host"] for process in cluster.processes(segment=3)}
    if hosts & {process["host"] for process in cluster.processes() if process["role"] in ("coordinator", "standby")}:
        rig.undecided("segment 3 shares a host with a coordinator")
    cluster.signal([process for host in hosts for process in cluster.processes(host=host)])
    look_ups = {f"SELECT 1 FROM parcel WHERE id = {ids[0]}": "57P03" if segment == 3 else [(1,)] for segment, ids in homes.items()}
    if not eventually(lambda: all(rig.attempt(db, sql) == answer for sql, answer in look_ups.items()), 120):
        rig.undecided("segment 3 is not the only one that is down")
    # A standby learns of it a moment after the leader.
    eventually(lambda: rig.attempt(db, served[0]) != "57P03", 20)
    wrong = {sql[:90]: str(got)[:40] for sql in expected if (got := outcome(sql)) != expected[sql]}
rig.verdict(wrong, f"with segment 3 down, these differed: {wrong}")
