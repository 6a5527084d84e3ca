"""replication=false in the startup packet asks for an ordinary session, but it is refused as a replication connection.

Promise: PostgreSQL's clients connect as they do there.
Cause: crates/frontend/src/startup.rs refused the parameter, whatever its value.
"""

import rig


def is_served(value):
    try:
        with cluster.connect(replication=value) as session:
            return rig.attempt(session, "SELECT 1") == [(1,)]
    except rig.psycopg.OperationalError as error:
        if "replication connection" not in str(error):
            raise
        return False


ORDINARY = ["false", "off", "no", "0", "F"]
with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    served = [value for value in [*ORDINARY, "true", "1", "database"] if is_served(value)]
rig.verdict(served != ORDINARY, f"it served {served}")
