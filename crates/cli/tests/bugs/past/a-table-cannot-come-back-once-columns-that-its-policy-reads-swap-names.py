"""UNDROP gives 42703 after a column that the table's policy reads has swapped names with another of its type.

Promise: docs/undo.md: "Policies, checks and defaults go on using the tables and functions that they used, even under new names".
Cause: the catalog could not tell the swap from the new numbers that ATTACH and DETACH leave.
Control: after ATTACH and DETACH have swapped the numbers instead, the policy must not read the other column.
"""

import rig

SWAP = "ALTER TABLE allowed RENAME a TO c; ALTER TABLE allowed RENAME b TO a; ALTER TABLE allowed RENAME c TO b"
RENUMBER = """CREATE TABLE whole (b int, a int) DISTRIBUTED BY (a) PARTITION BY LIST (a);
              ALTER TABLE whole ATTACH PARTITION allowed DEFAULT; ALTER TABLE whole DETACH PARTITION allowed"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE clerk")
    clerk.execute("SET ROLE clerk")

    def after(change):
        db.execute("DROP TABLE IF EXISTS payment, allowed; CREATE TABLE allowed AS SELECT 1 AS a, 2 AS b DISTRIBUTED BY (a)")
        db.execute("CREATE TABLE payment AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON payment, allowed TO clerk")
        db.execute("ALTER TABLE payment ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON payment USING (id IN (SELECT a FROM allowed))")
        db.execute("DROP TABLE payment")
        db.execute(change)
        return rig.attempt(db, "UNDROP TABLE payment"), rig.attempt(clerk, "TABLE payment")

    swapped, renumbered = after(SWAP), after(RENUMBER)
    rig.verdict(swapped[1] != [(1,)] or renumbered[1] == [(2,)], f"after the swap {swapped}, and after new numbers {renumbered}")
