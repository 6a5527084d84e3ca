"""A view's owner can read nothing of a table. The view is made to mask a secret, and only then is its owner given a policy, BYPASSRLS or the column.
A clerk's older REPEATABLE READ transaction reads the secret, which no committed state ever showed her.

Promise: whatever an old snapshot lets a role do, some committed state has let it do.
Cause: `has_gained` in crates/model/src/catalog/drift.rs, by which `check_owner` judges, sees only privileges on whole objects.
Control: the owner is granted the whole table.
"""

import rig

NO_ROWS = "GRANT SELECT ON {0} TO {0}; ALTER TABLE {0} ENABLE ROW LEVEL SECURITY"
CASES = {
    "control": ("", "GRANT SELECT ON {0} TO {0}"),
    "gains_column": ("", "GRANT SELECT (pin) ON {0} TO {0}"),
    "gains_policy": (NO_ROWS, "CREATE POLICY admits ON {0} TO {0} USING (true)"),
    "bypasses": (NO_ROWS, "ALTER ROLE {0} BYPASSRLS"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk")
    clerk = cluster.connect(user="clerk")
    seen = {}
    for name, (closing, opening) in CASES.items():
        db.execute(f"""CREATE ROLE {name}; CREATE TABLE {name} AS SELECT 'secret' AS pin; CREATE VIEW of_{name} AS SELECT pin FROM {name};
            ALTER VIEW of_{name} OWNER TO {name}; GRANT SELECT ON of_{name} TO clerk; {closing.format(name)}""")
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"CREATE OR REPLACE VIEW of_{name} AS SELECT left(pin, 1) AS pin FROM {name}")
        db.execute(opening.format(name))
        seen[name] = rig.attempt(clerk, f"TABLE of_{name}")
        clerk.execute("ROLLBACK")
    if "secret" in str(seen["control"]):
        rig.undecided(f"the control fails: {seen}")
    rig.verdict("secret" in str(seen), f"her old transactions got {seen}")
