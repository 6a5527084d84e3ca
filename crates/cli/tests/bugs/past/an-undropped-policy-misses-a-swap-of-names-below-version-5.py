"""Below cluster version 5, a table is dropped whose policy reads a column of another, and two columns of that one swap names. UNDROP gives 42703.
If an ATTACH there has then swapped their numbers too, UNDROP succeeds, and the policy shows a role rows that it was never allowed.

Promise: docs/undo.md: policies "go on using" what they used.
Cause: the catalog of version 4 has no place for the record of a renumbering. A table that has kept its storage has had none, and any other is refused.
Control: a rename alone.
"""

import _unraised
import rig

SWAP = "ALTER TABLE allowed RENAME a TO c; ALTER TABLE allowed RENAME b TO a; ALTER TABLE allowed RENAME c TO b"
VISIT = "ALTER TABLE whole ATTACH PARTITION allowed DEFAULT; ALTER TABLE whole DETACH PARTITION allowed"

with _unraised.Cluster() as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE outsider")
    clerk.execute("SET ROLE outsider")

    def seen_after(*steps):
        db.execute("""DROP TABLE IF EXISTS fee, allowed, whole;
            CREATE TABLE allowed AS SELECT 0 AS k, 1 AS a, 2 AS b DISTRIBUTED BY (k);
            CREATE TABLE whole (k int, a int, b int) DISTRIBUTED BY (k) PARTITION BY LIST (k);
            CREATE TABLE fee AS SELECT generate_series(1, 2) AS id; ALTER TABLE fee ENABLE ROW LEVEL SECURITY;
            CREATE POLICY few ON fee USING (id IN (SELECT a FROM allowed))""")
        for sql in "DROP TABLE fee", *steps:
            db.execute(sql)
        outcome = rig.attempt(db, "UNDROP TABLE fee; GRANT SELECT ON fee, allowed TO outsider")
        return outcome if outcome[0].isdigit() else rig.attempt(clerk, "TABLE fee")

    if (control := seen_after("ALTER TABLE allowed RENAME a TO c")) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    seen = [seen_after(SWAP), seen_after(SWAP, VISIT)]
    rig.verdict(seen[0] != control or seen[1] not in (control, "42703"), f"the role, which may see only row 1, got {seen}")
