"""A clerk reads a table whose policy calls a function, in a read-only REPEATABLE READ transaction. A load truncates another table and grants it to
another role. Her next SELECT fails with 40001, though nothing that she uses has changed. A new role or anyone's new password does as the grant does.

Promise: a query gives PostgreSQL's answer on its snapshot, and there a transaction that only reads never gets 40001 at this level.
Cause: in crates/model/src/catalog/drift.rs, `has_any_right_changed` counts every role and grant, and `has_changed` of a routine every relation.
Control: the TRUNCATE alone.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE USER clerk; CREATE USER loader; CREATE TABLE staging (id int);
        CREATE TABLE invoice AS SELECT 'clerk' AS login; GRANT SELECT ON invoice TO clerk;
        CREATE FUNCTION is_own(login text) RETURNS boolean STABLE LANGUAGE sql AS 'SELECT login = current_user';
        ALTER TABLE invoice ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON invoice USING (is_own(login))""")
    clerk = cluster.connect(user="clerk")
    clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE invoice")
    db.execute("TRUNCATE staging")
    if (control := rig.attempt(clerk, "TABLE invoice")) != [("clerk",)]:
        rig.undecided(f"the control gave {control}")
    db.execute("GRANT SELECT ON staging TO loader")
    got = rig.attempt(clerk, "TABLE invoice")
    rig.verdict(got != control, f"after another role's grant on another table, the clerk got {got}")
