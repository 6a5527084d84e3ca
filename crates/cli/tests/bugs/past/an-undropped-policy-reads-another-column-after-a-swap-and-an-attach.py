"""A dropped table's policy reads a column of another table. Two columns of that one swap names, and it is or becomes a partition.
UNDROP succeeds, but the policy now reads the other column, and shows a role rows that it was never allowed.

Promise: docs/undo.md: policies "go on using" what they used, and such a swap gives 42703.
Cause: `TableCopy::column` in crates/model/src/catalog/table_copy.rs takes the namesake for a table that has become a partition, and the number
if the namesake has it. ATTACH renumbers by name, so neither tells of a swap. In the last case `was_renamed` trusts a record that began after the DETACH.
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
    rig.verdict(any(rows not in ("42703", [(1,)]) for rows in seen.values()), f"the role, which may see only row 1, got {seen}")
