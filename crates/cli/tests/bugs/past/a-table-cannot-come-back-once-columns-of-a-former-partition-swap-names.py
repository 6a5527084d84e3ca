"""A table's policy reads a column of another, which was once a partition. After that column has swapped names with a second, UNDROP and CLONE give 42703.

Promise: docs/undo.md: "Policies, checks and defaults go on using the tables and functions that they used, even under new names".
Cause: a table that has been a partition loses the mark of having its first column numbers. The catalog then cannot tell a swap of names from the
new numbers that ATTACH and DETACH leave.
Control: the first round, in which the other table was never a partition.
"""

import rig

SWAP = "ALTER TABLE allowed RENAME a TO c; ALTER TABLE allowed RENAME b TO a; ALTER TABLE allowed RENAME c TO b"
VISIT = """CREATE TABLE whole (a int, b int) DISTRIBUTED BY (a) PARTITION BY LIST (a);
           ALTER TABLE whole ATTACH PARTITION allowed DEFAULT; ALTER TABLE whole DETACH PARTITION allowed"""

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE clerk")
    clerk.execute("SET ROLE clerk")

    def rows_after(sql, table):
        outcome = rig.attempt(db, f"{sql}; GRANT SELECT ON {table} TO clerk")
        return outcome if outcome[0].isdigit() else rig.attempt(clerk, f"TABLE {table}")

    def come_back(moment, was_partition):
        db.execute("DROP TABLE IF EXISTS payment, twin, allowed; CREATE TABLE allowed AS SELECT 1 AS a, 2 AS b DISTRIBUTED BY (a)")
        if was_partition:
            db.execute(VISIT)
        db.execute("CREATE TABLE payment AS SELECT generate_series(1, 2) AS id; GRANT SELECT ON allowed TO clerk")
        db.execute("ALTER TABLE payment ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON payment USING (id IN (SELECT a FROM allowed))")
        db.execute(f"SELECT ledgerline.keep_snapshot('{moment}')")
        db.execute("DROP TABLE payment")
        db.execute(SWAP)
        return [rows_after(f"CREATE TABLE twin CLONE payment FOR SYSTEM_TIME AS OF '{moment}'", "twin"), rows_after("UNDROP TABLE payment", "payment")]

    if (control := come_back("first", was_partition=False)) != [[(1,)]] * 2:
        rig.undecided(f"the control gave {control}")
    seen = come_back("second", was_partition=True)
    rig.verdict(seen != control, f"CLONE and UNDROP gave {seen}")
