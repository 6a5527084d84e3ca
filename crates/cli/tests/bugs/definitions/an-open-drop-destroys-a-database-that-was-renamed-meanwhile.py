"""DROP DATABASE and DROP ROLE must not destroy what another session has meanwhile renamed."""

import rig


def beside_drop(cluster, drop, change):
    """What the change gave, and then the COMMIT of the drop."""
    cleanup, release = cluster.connect(), cluster.connect(options="-c lock_timeout=2s")
    cleanup.execute("BEGIN")
    cleanup.execute(drop)
    return rig.attempt(release, change), rig.attempt(cleanup, "COMMIT")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner = cluster.connect()
    for statement in ("CREATE DATABASE control", "CREATE DATABASE staging", "CREATE ROLE ann", "CREATE ROLE intern"):
        owner.execute(statement)
    with cluster.connect(dbname="staging") as loader:
        loader.execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id")
    control = beside_drop(cluster, "DROP DATABASE control", "ALTER DATABASE control OWNER TO ann")
    if control == ("ALTER DATABASE", "COMMIT"):
        rig.undecided(f"beside OWNER TO: {control}")
    database = beside_drop(cluster, "DROP DATABASE staging", "ALTER DATABASE staging RENAME TO sales")
    role = beside_drop(cluster, "DROP ROLE intern", "ALTER ROLE intern RENAME TO clerk")
    is_lost = database[0] == "ALTER DATABASE" and not owner.execute("SELECT FROM pg_database WHERE datname = 'sales'").rowcount
    is_role_lost = role[0] == "ALTER ROLE" and not owner.execute("SELECT FROM pg_roles WHERE rolname = 'clerk'").rowcount
    rig.verdict(is_lost or is_role_lost, f"the rename and the drop gave {database}, and `sales` is gone: {is_lost}. For a role: {role}, gone: {is_role_lost}")
