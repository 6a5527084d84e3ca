"""Two transactions each use ON CONFLICT DO NOTHING on one table, and insert into the other's table. No two rows have the same key,
yet one COMMIT fails with 40P01. In PostgreSQL neither waits. The same happens if both use ON CONFLICT on both tables, in opposite orders.
Cause: crates/sql/src/on_conflict.rs takes the key lock of the whole table until the transaction ends, and the other's COMMIT needs it.
"""

from concurrent.futures import ThreadPoolExecutor

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    one, other = cluster.connect(), cluster.connect()
    one.execute("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)")
    one.execute("BEGIN; INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING; INSERT INTO b VALUES (1)")
    other.execute("BEGIN; INSERT INTO b VALUES (2) ON CONFLICT DO NOTHING; INSERT INTO a VALUES (2)")
    with ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(lambda session: rig.attempt(session, "COMMIT"), (one, other)))
rig.verdict(outcomes != ["COMMIT", "COMMIT"], f"the commits gave {outcomes}")
