"""A clerk may see only her own row of `staff`. To make the table a directory for all, its owner drops the column `salary`, and only then opens the rows: by a wider policy, by giving her a role
that a policy names, or by disabling row-level security. She can now read everyone's salary as of a moment before, though no committed state ever let her. So can a REPEATABLE READ transaction that she had open.

Promise: docs/undo.md: "A newer grant does not reach a moment at which the table had a column that it has since lost", and the past shows a role nothing that is hidden from it today.
Cause: `check_right` in crates/model/src/catalog/drift.rs asks `has_changed` only if a grant is new. It does not count a right to further rows as a new right.
Control: the same steps with a GRANT as the last are refused.
"""

import rig

OPENINGS = {
    "control": "GRANT SELECT ON control TO clerk; ALTER POLICY own ON control USING (true)",
    "by_policy": "ALTER POLICY own ON by_policy USING (true)",
    "by_disabling": "ALTER TABLE by_disabling DISABLE ROW LEVEL SECURITY",
    "by_role": "GRANT readers TO clerk",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; CREATE ROLE readers")
    seen = {}
    for table, opening in OPENINGS.items():
        db.execute(f"CREATE TABLE {table} (login name, salary int) DISTRIBUTED BY (login); INSERT INTO {table} VALUES ('clerk', 1), ('boss', 731529)")
        db.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING (login = current_user)")
        db.execute(f"CREATE POLICY everyone ON {table} TO readers USING (true)")
        if table != "control":
            db.execute(f"GRANT SELECT ON {table} TO clerk")
        db.execute(f"SELECT ledgerline.keep_snapshot('{table}')")
        clerk, waiting = cluster.connect(user="clerk"), cluster.connect(user="clerk")
        present = f"SELECT salary FROM {table} WHERE login = 'boss'"
        if rig.attempt(clerk, present) not in ([], "42501"):
            rig.undecided("the row is not hidden")
        waiting.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"ALTER TABLE {table} DROP COLUMN salary")
        db.execute(opening)
        seen[table] = [rig.attempt(clerk, f"SELECT salary FROM {table} FOR SYSTEM_TIME AS OF '{table}' WHERE login = 'boss'"), rig.attempt(waiting, present)]
        waiting.close()
    if [(731529,)] in seen["control"]:
        rig.undecided(f"the control fails: {seen}")
    rig.verdict(any([(731529,)] in reads for reads in seen.values()), f"the past, and the open transaction, give {seen}")
