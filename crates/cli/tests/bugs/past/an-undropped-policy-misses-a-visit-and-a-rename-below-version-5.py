"""Below cluster version 5, a table is dropped whose policy reads a column of another. That one is attached to a table with another order of columns, and detached.
UNDROP gives 42703, with the hint to rename the column. After that rename it succeeds, and the policy shows a role rows that it was never allowed. No names were swapped.

Promise: docs/undo.md: policies "go on using" what they used.
Cause: `likely_column` in crates/model/src/catalog/table_copy.rs goes by the number if no column has the old name, even if that number now bears another old column's name.
Control: the rename alone.
"""

import _unraised
import rig

VISIT = "ALTER TABLE whole ATTACH PARTITION allowed DEFAULT; ALTER TABLE whole DETACH PARTITION allowed"
RENAME = "ALTER TABLE allowed RENAME a TO c"

with _unraised.Cluster() as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE outsider")
    clerk.execute("SET ROLE outsider")

    def seen_after(*steps):
        db.execute("""DROP TABLE IF EXISTS fee, allowed, whole;
            CREATE TABLE allowed AS SELECT 0 AS k, 1 AS a, 2 AS b DISTRIBUTED BY (k);
            CREATE TABLE whole (k int, b int, a int) DISTRIBUTED BY (k) PARTITION BY LIST (k);
            CREATE TABLE fee AS SELECT generate_series(1, 2) AS id; ALTER TABLE fee ENABLE ROW LEVEL SECURITY;
            CREATE POLICY few ON fee USING (id IN (SELECT a FROM allowed))""")
        for sql in "DROP TABLE fee", *steps:
            db.execute(sql)
        outcome = rig.attempt(db, "UNDROP TABLE fee; GRANT SELECT ON fee, allowed TO outsider")
        return outcome if outcome[0].isdigit() else rig.attempt(clerk, "TABLE fee")

    if (control := seen_after(RENAME)) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    seen = seen_after(VISIT, RENAME)
    rig.verdict(seen not in (control, "42703"), f"the role, which may see only row 1, got {seen}")
