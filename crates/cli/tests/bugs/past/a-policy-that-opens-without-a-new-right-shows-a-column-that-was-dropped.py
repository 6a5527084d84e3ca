"""A policy hides every row from a clerk. A secret column is dropped, and only then does the policy come to admit her: she leaves a barred role,
is granted a column or a new table, or another role gains a right. She reads the secret, as history or in an older REPEATABLE READ transaction.

Promise: whatever an old snapshot lets a role do, some committed state has let it do.
Cause: `may_see_more_rows` in crates/model/src/catalog/drift.rs counts a policy's questions only if `has_gained_anything`, which sees none of these changes.
Control: she is granted a whole table that was there before.
"""

import rig

CASES = {
    "control": ("has_table_privilege('flag', 'SELECT')", "GRANT SELECT ON flag TO {0}"),
    "leaves_role": ("NOT pg_has_role('probation', 'MEMBER')", "REVOKE probation FROM {0}"),
    "gains_column": ("has_column_privilege('flag', 'id', 'SELECT')", "GRANT SELECT (id) ON flag TO {0}"),
    "gains_new_table": ("has_table_privilege(to_regclass('pass'), 'SELECT')", "CREATE TABLE pass (id int); GRANT SELECT ON pass TO {0}"),
    "other_gains": ("has_table_privilege('team', 'flag', 'SELECT')", "GRANT SELECT ON flag TO team"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE flag (id int); CREATE ROLE probation; CREATE ROLE team")
    seen = {}
    for name, (condition, opening) in CASES.items():
        db.execute(f"CREATE USER {name} IN ROLE probation")
        db.execute(f"CREATE TABLE {name} AS SELECT 1 AS id, 'secret' AS pin; GRANT SELECT ON {name} TO {name}")
        db.execute(f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY; CREATE POLICY admits ON {name} USING ({condition})")
        clerk = cluster.connect(user=name)
        if (before := rig.attempt(clerk, f"TABLE {name}")) != []:
            rig.undecided(f"{name} gave {before} at first")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"ALTER TABLE {name} DROP pin")
        db.execute(opening.format(name))
        seen[name] = [rig.attempt(clerk, f"TABLE {name}")]
        clerk.execute("ROLLBACK")
        seen[name].append(rig.attempt(clerk, f"SELECT * FROM {name} FOR SYSTEM_TIME AS OF '{moment}'"))
    if "secret" in str(seen["control"]):
        rig.undecided(f"the control fails: {seen}")
    rig.verdict("secret" in str(seen), f"in an old transaction and as history, the clerk got {seen}")
