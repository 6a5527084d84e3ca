"""Inside a SECURITY DEFINER function, `current_setting('role')` names the function's owner, so a policy that asks it who is calling shows an analyst the owner's rows.

In PostgreSQL `role` stays what the caller set, or `none`, and only `current_user` changes. That makes
`coalesce(nullif(current_setting('role'), 'none'), session_user)` the usual way for such a function to learn its caller, with or without a pool that runs SET ROLE.
Here an analyst who is entitled to one region reads all three, with no error. `SHOW role` is wrong in the same way, and so is `is_superuser`,
which is `on` for every caller of a superuser's function. REFRESH MATERIALIZED VIEW and the action of a foreign key also put the owner into `role`.
"""

import psycopg
import rig

SCHEMA = """
CREATE ROLE controller; CREATE ROLE ann LOGIN;
CREATE TABLE entitlement (who name, region text);
INSERT INTO entitlement VALUES ('ann', 'EU'), ('controller', 'EU'), ('controller', 'US'), ('controller', 'APAC');
ALTER TABLE entitlement OWNER TO controller;
CREATE FUNCTION my_regions() RETURNS text[] LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
    AS $$ SELECT array_agg(region) FROM entitlement WHERE who = CALLER $$;
ALTER FUNCTION my_regions OWNER TO controller;
CREATE TABLE invoice AS SELECT * FROM (VALUES ('EU', 1), ('US', 2), ('APAC', 3)) v (region, total);
ALTER TABLE invoice ENABLE ROW LEVEL SECURITY;
CREATE POLICY regional ON invoice USING (region = ANY (my_regions()));
GRANT SELECT ON invoice TO ann"""
UNDO = "DROP TABLE invoice, entitlement; DROP FUNCTION my_regions; DROP ROLE ann, controller"
REGIONS = "SELECT region FROM invoice ORDER BY 1"


def seen_by_ann(dsn, caller):
    """When she logs in herself, and when a pool takes her role."""
    with psycopg.connect(dsn, autocommit=True) as pool:
        pool.execute(SCHEMA.replace("CALLER", caller))
        with psycopg.connect(dsn, user="ann", autocommit=True) as ann:
            herself = rig.attempt(ann, REGIONS)
        pool.execute("SET ROLE ann")
        pooled = rig.attempt(pool, REGIONS)
        pool.execute("RESET ROLE")
        pool.execute(UNDO)
    return herself, pooled


with rig.postgres() as postgres, rig.Cluster() as cluster:
    if seen_by_ann(cluster.dsn, "session_user") != seen_by_ann(postgres, "session_user"):
        rig.undecided("the two differ even if the function asks only for session_user")
    expected, got = (seen_by_ann(dsn, "coalesce(nullif(current_setting('role'), 'none'), session_user)") for dsn in (postgres, cluster.dsn))
    rig.verdict(any(ours not in (theirs, "0A000") for ours, theirs in zip(got, expected)), f"logged in, and by SET ROLE, ann sees {got}; in PostgreSQL {expected}")
