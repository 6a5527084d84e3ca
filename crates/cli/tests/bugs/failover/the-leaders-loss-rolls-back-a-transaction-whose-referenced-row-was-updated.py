"""Transactions on a standby store references, other sessions change the referenced table, and the leader is lost.

A reference whose row was only updated must commit, even under REPEATABLE READ and beside the removal of other keys. It got 40001, since
a new leader took every key for removed. One whose key was deleted and stored again must still fail.
"""

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    standbys = [process["host"] for process in cluster.processes(role="standby")]
    updated, taken_over, repeatable, clerk = (cluster.connect(on=host) for host in standbys * 2)
    clerk.execute("CREATE TABLE customer (id int PRIMARY KEY, name text); INSERT INTO customer SELECT generate_series(1, 3), 'first'")
    clerk.execute("CREATE TABLE invoice (id int PRIMARY KEY, customer int REFERENCES customer)")
    updated.execute("BEGIN; INSERT INTO invoice VALUES (1, 1)")
    taken_over.execute("BEGIN; INSERT INTO invoice VALUES (2, 2)")
    repeatable.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM customer")
    clerk.execute("UPDATE customer SET name = 'corrected' WHERE id = 1")
    clerk.execute("DELETE FROM customer WHERE id IN (2, 3)")
    clerk.execute("INSERT INTO customer VALUES (2, 'another')")
    cluster.signal(cluster.processes(role="coordinator"))
    outcomes = [rig.attempt(connection, "COMMIT") for connection in (updated, taken_over)]
    outcomes += [rig.attempt(repeatable, step) for step in ("INSERT INTO invoice VALUES (3, 1)", "COMMIT")]
    rig.verdict(outcomes != ["COMMIT", "40001", "INSERT 0 1", "COMMIT"], f"the statements gave {outcomes}")
