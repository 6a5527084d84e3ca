"""A barrier view or a SECURITY DEFINER function admits only a role's members. It is made to mask a secret, and only then does a clerk join that role.
Her older REPEATABLE READ transaction reads the secret, which no committed state ever showed her.

Promise: whatever an old snapshot lets a role do, some committed state has let it do.
Cause: `check_owner` in crates/model/src/catalog/drift.rs asks only what the owner has gained, but the old text's `pg_has_role` answers by today's rights.
Control: she begins her transaction after the mask and before the grant.
"""

import rig

ADMITS = "pg_has_role(session_user, 'auditors', 'MEMBER')"
GUARDS = {
    "shown": f"VIEW shown WITH (security_barrier) AS SELECT {{}} AS pin FROM card WHERE {ADMITS}",
    "pins()": f"FUNCTION pins() RETURNS SETOF text SECURITY DEFINER LANGUAGE sql AS $$SELECT {{}} FROM card WHERE {ADMITS}$$",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; CREATE ROLE auditors; CREATE TABLE card AS SELECT 'secret' AS pin")

    def readers_after_showing(value):
        for guard in GUARDS.values():
            db.execute("CREATE OR REPLACE " + guard.format(value))
        db.execute("GRANT SELECT ON shown TO clerk")
        readers = {name: cluster.connect(user="clerk") for name in GUARDS}
        for clerk in readers.values():
            clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        return readers

    early, late = readers_after_showing("pin"), readers_after_showing("'masked'::text")
    db.execute("GRANT auditors TO clerk")
    seen, control = ({name: rig.attempt(clerk, f"SELECT * FROM {name}") for name, clerk in readers.items()} for readers in (early, late))
    if any(rows != [("masked",)] for rows in control.values()):
        rig.undecided(f"the control gave {control}")
    rig.verdict("secret" in str(seen), f"her old transactions got {seen}")
