"""A confirmed REVOKE or GRANT on a schema is silently undone by a transaction that was renaming that schema at the time.

A migration has run ALTER SCHEMA ... RENAME and has not yet committed. Meanwhile an administrator revokes a role's USAGE, which commits at once.
When the migration commits, the role has USAGE again, and reads the schema's tables. A GRANT or DROP OWNED is lost in the same way.
PostgreSQL makes the second wait and fail. Here the same happens, rightly, if the open transaction made a GRANT instead (40001).
"""

import rig


def revoke_beside(cluster, schema, change):
    """What the REVOKE and the COMMIT gave, and whether the role can then use the schema."""
    admin, migration = cluster.connect(options="-c lock_timeout=3s"), cluster.connect()
    admin.execute(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO analyst")
    (oid,) = admin.execute(f"SELECT '{schema}'::regnamespace::oid").fetchone()
    migration.execute(f"BEGIN; {change}")
    revoke = rig.attempt(admin, f"REVOKE USAGE ON SCHEMA {schema} FROM analyst")
    commit = rig.attempt(migration, "COMMIT")
    return revoke, commit, admin.execute(f"SELECT has_schema_privilege('analyst', {oid}::oid, 'USAGE')").fetchone()[0]


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE ROLE analyst; CREATE ROLE loader")
    control = revoke_beside(cluster, "plain", "GRANT CREATE ON SCHEMA plain TO loader")
    if control[0] == "REVOKE" and control[2]:
        rig.undecided(f"beside a GRANT: {control}")
    revoke, commit, may_use = revoke_beside(cluster, "hr", "ALTER SCHEMA hr RENAME TO people")
    rig.verdict(revoke == "REVOKE" and may_use, f"the REVOKE gave {revoke}, the rename's COMMIT gave {commit}, and the role has USAGE: {may_use}")
