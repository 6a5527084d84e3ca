"""A REPEATABLE READ transaction adds a primary key, NOT NULL or CHECK once another session has deleted the rows that break it, and then
clones the table. The clone commits with the constraint, enforced and valid, and with the rows that break it.

Promise: P55: keys hold under races; P52: CLONE brings keys.
Cause: the ALTER checks the latest commit (reshape_rows), but clone_table in crates/session/src/session/history.rs takes the rows of the old
snapshot under the new definition. It checks keys only if the transaction has itself written some, and never NOT NULL or checks.
Control: the same under READ COMMITTED.
"""

import rig

CHANGES = ["ADD PRIMARY KEY (id)", "ALTER due SET NOT NULL", "ADD CHECK (due > 0)"]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, other = cluster.connect(), cluster.connect()

    def cloned_rows(level, change):
        db.execute("DROP TABLE IF EXISTS bill, twin")
        db.execute("CREATE TABLE bill (id int, due int) DISTRIBUTED BY (id)")
        db.execute("INSERT INTO bill VALUES (1, 10), (1, -10), (1, NULL)")
        db.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT count(*) FROM bill")
        other.execute("DELETE FROM bill WHERE due IS DISTINCT FROM 10")
        for sql in (f"ALTER TABLE bill {change}", "CREATE TABLE twin CLONE bill", "COMMIT"):
            rig.attempt(db, sql)
        return rig.attempt(db, "SELECT * FROM twin")

    wrong = {}
    for change in CHANGES:
        if (control := cloned_rows("READ COMMITTED", change)) != [(1, 10)]:
            rig.undecided(f"the control gave {control}")
        if (rows := cloned_rows("REPEATABLE READ", change)) not in (control, "42P01"):
            wrong[change] = rows
    rig.verdict(bool(wrong), f"the clone's rows that were committed despite each constraint: {wrong}")
