"""A table's policy reads a column of another, which was once a partition. After that column has swapped names with a second, UNDROP and CLONE give 42703.
So they do if the other table was made below cluster version 5.

Promise: docs/undo.md: "Policies, checks and defaults go on using the tables and functions that they used, even under new names".
Cause: a table that has been a partition loses the mark of having its first column numbers, and an old one never had it. The catalog then cannot
tell a swap of names from the new numbers that ATTACH and DETACH leave.
Control: the first round, in which the other table is new and was never a partition.
"""

import _migrated
import rig

ALLOWED = "CREATE TABLE {0} AS SELECT 1 AS a, 2 AS b DISTRIBUTED BY (a); GRANT SELECT ON {0} TO PUBLIC"
SWAP = "ALTER TABLE {0} RENAME a TO c; ALTER TABLE {0} RENAME b TO a; ALTER TABLE {0} RENAME c TO b"
VISIT = """CREATE TABLE whole (a int, b int) DISTRIBUTED BY (a) PARTITION BY LIST (a);
           ALTER TABLE whole ATTACH PARTITION detached DEFAULT; ALTER TABLE whole DETACH PARTITION detached"""

with _migrated.Cluster() as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    for sql in ALLOWED.format("newer"), ALLOWED.format("detached"), VISIT:
        db.execute(sql)
    clerk.execute("SET ROLE outsider")

    def rows_after(sql, table):
        outcome = rig.attempt(db, f"{sql}; GRANT SELECT ON {table} TO outsider")
        return outcome if outcome[0].isdigit() else rig.attempt(clerk, f"TABLE {table}")

    def come_back(allowed):
        db.execute("DROP TABLE IF EXISTS fee, twin; CREATE TABLE fee AS SELECT generate_series(1, 2) AS id")
        db.execute(f"ALTER TABLE fee ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON fee USING (id IN (SELECT a FROM {allowed}))")
        db.execute(f"SELECT ledgerline.keep_snapshot('{allowed}')")
        db.execute("DROP TABLE fee")
        db.execute(SWAP.format(allowed))
        return [rows_after(f"CREATE TABLE twin CLONE fee FOR SYSTEM_TIME AS OF '{allowed}'", "twin"), rows_after("UNDROP TABLE fee", "fee")]

    if (control := come_back("newer")) != [[(1,)]] * 2:
        rig.undecided(f"the control gave {control}")
    seen = {allowed: come_back(allowed) for allowed in ("detached", "older")}
    rig.verdict(any(rows != control for rows in seen.values()), f"CLONE and UNDROP gave {seen}")
