"""A dropped table's policy reads a column of another table. Two columns of that one swap names, and it is or becomes a partition.
UNDROP succeeds, but the policy now reads the other column, and shows a role rows that it was never allowed.

Promise: docs/undo.md: policies "go on using" what they used.
Cause: `TableCopy::column` in crates/model/src/catalog/table_copy.rs took the namesake for a table that had become a partition, and the number
if the namesake had it. ATTACH renumbers by name and left no record, so neither told of a swap.
Control: a swap alone, and a visit alone.
"""

import rig

SWAP = "ALTER TABLE {0} RENAME a TO c; ALTER TABLE {0} RENAME b TO a; ALTER TABLE {0} RENAME c TO b"
OWN_SWAP = SWAP.format("allowed")
ATTACH = "ALTER TABLE whole ATTACH PARTITION allowed DEFAULT"
DETACH = "ALTER TABLE whole DETACH PARTITION allowed"
CASES = {
    "swap, attach": [OWN_SWAP, ATTACH],
    "attach, swap": [ATTACH, SWAP.format("whole")],
    "swap, attach, detach": [OWN_SWAP, ATTACH, DETACH],
    "swap, attach, detach, swap": [OWN_SWAP, ATTACH, DETACH, OWN_SWAP],
    "swap, exchange": [OWN_SWAP, "ALTER TABLE whole ADD PARTITION low VALUES (0)", "ALTER TABLE whole EXCHANGE PARTITION low WITH TABLE allowed", "INSERT INTO allowed (k, b, a) VALUES (0, 1, 2)"],
    "swap, attach with its table": [
        "CREATE TABLE middle (LIKE allowed) PARTITION BY LIST (k); ALTER TABLE middle ATTACH PARTITION allowed DEFAULT",
        SWAP.format("middle"),
        "ALTER TABLE whole ATTACH PARTITION middle DEFAULT",
    ],
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE outsider")
    clerk.execute("SET ROLE outsider")

    def seen_after(steps):
        db.execute("""DROP TABLE IF EXISTS fee, allowed, whole;
            CREATE TABLE allowed AS SELECT 0 AS k, 1 AS a, 2 AS b DISTRIBUTED BY (k);
            CREATE TABLE whole (k int, a int, b int) DISTRIBUTED BY (k) PARTITION BY LIST (k);
            CREATE TABLE fee AS SELECT generate_series(1, 2) AS id; ALTER TABLE fee ENABLE ROW LEVEL SECURITY;
            CREATE POLICY few ON fee USING (id IN (SELECT a FROM allowed))""")
        for sql in "DROP TABLE fee", *steps:
            db.execute(sql)
        outcome = rig.attempt(db, "UNDROP TABLE fee; GRANT SELECT ON fee, allowed TO outsider")
        return outcome if outcome[0].isdigit() else rig.attempt(clerk, "TABLE fee")

    if (control := [seen_after([OWN_SWAP]), seen_after([ATTACH, DETACH])]) != [[(1,)]] * 2:
        rig.undecided(f"the controls gave {control}")
    seen = {name: seen_after(steps) for name, steps in CASES.items()}
    rig.verdict(any(rows != [(1,)] for rows in seen.values()), f"the role, which may see only row 1, got {seen}")
