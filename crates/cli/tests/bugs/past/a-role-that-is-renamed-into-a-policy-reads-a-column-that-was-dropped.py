"""A policy compares a column with `current_user`. A secret column is dropped, and only then is a clerk renamed to the name that a row has.
She reads the secret, as history or in an older REPEATABLE READ transaction.

Promise: whatever an old snapshot lets a role do, some committed state has let it do.
Cause: `may_see_more_rows` in crates/model/src/catalog/drift.rs does not notice a new name, nor does `may_ask_for_rights` count `current_user`.
Control: the policy is altered to admit her under her old name.
"""

import rig

CASES = {"control": "ALTER POLICY own ON control USING (true)", "renamed": "ALTER ROLE renamed RENAME TO holder"}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    seen = {}
    for name, opening in CASES.items():
        db.execute(f"""CREATE USER {name}; CREATE TABLE {name} AS SELECT 'holder' AS login, 'secret' AS pin; GRANT SELECT ON {name} TO {name};
            ALTER TABLE {name} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {name} USING (login = current_user)""")
        moment = db.execute("SELECT clock_timestamp()::text").fetchone()[0]
        clerk = cluster.connect(user=name)
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"ALTER TABLE {name} DROP pin")
        db.execute(opening)
        seen[name] = [rig.attempt(clerk, f"TABLE {name}")]
        clerk.execute("ROLLBACK")
        seen[name].append(rig.attempt(clerk, f"SELECT * FROM {name} FOR SYSTEM_TIME AS OF '{moment}'"))
    if "secret" in str(seen["control"]):
        rig.undecided(f"the control fails: {seen}")
    rig.verdict("secret" in str(seen), f"in an old transaction and as history, the clerk got {seen}")
