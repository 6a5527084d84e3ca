"""Races each kind of ALTER with GRANT, REVOKE and other ALTERs of the same object.

One statement is left uncommitted while another commits. If both succeed, the catalog must be what one after the other gives.
With EVERY_PAIR=1 all statements of an object meet. Otherwise each meets the first two, which change its rights.
"""

import itertools
import os

import rig

OBJECTS = {
    "GRANT USAGE ON SCHEMA s TO ann; CREATE TABLE s.t (a int)": [
        "REVOKE USAGE ON SCHEMA s FROM ann",
        "CREATE VIEW s.v AS SELECT 1",
        "ALTER SCHEMA s RENAME TO r",
        "ALTER SCHEMA s RENAME TO r; ALTER SCHEMA o RENAME TO s; ALTER SCHEMA r RENAME TO o",
        "ALTER SCHEMA s OWNER TO bob",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO bob",
        "REVOKE ALL ON s.t FROM CURRENT_USER",
        "DROP OWNED BY ann",
    ],
    "CREATE TABLE s.t (a int, b int); GRANT SELECT, UPDATE (b) ON s.t TO ann; CREATE POLICY p ON s.t USING (a > 0)": [
        "REVOKE ALL ON s.t FROM ann",
        "GRANT SELECT (b) ON s.t TO bob",
        "ALTER TABLE s.t RENAME TO u",
        "ALTER TABLE s.t SET SCHEMA o",
        "ALTER TABLE s.t OWNER TO bob",
        "ALTER TABLE s.t ALTER b TYPE bigint",
        "ALTER TABLE s.t DROP b",
        "ALTER TABLE s.t ADD c serial",
        "ALTER TABLE s.t ENABLE ROW LEVEL SECURITY",
        "ALTER POLICY p ON s.t USING (a > 1)",
        "ALTER TABLE s.t SET DISTRIBUTED BY (b)",
        "ALTER TABLE s.t ADD CHECK (a < 9)",
        "TRUNCATE s.t",
    ],
    """CREATE TABLE s.t (a int, b int) PARTITION BY RANGE (a); CREATE TABLE s.p PARTITION OF s.t FOR VALUES FROM (0) TO (9);
    CREATE TABLE s.u (b int, a int) DISTRIBUTED BY (a); GRANT SELECT, UPDATE (b) ON s.t, s.p, s.u TO ann""": [
        "REVOKE ALL ON s.t, s.p, s.u FROM ann",
        "GRANT SELECT (b) ON s.t, s.p, s.u TO bob",
        "ALTER TABLE s.t ATTACH PARTITION s.u FOR VALUES FROM (9) TO (19)",
        "ALTER TABLE s.t DETACH PARTITION s.p",
        "ALTER TABLE s.t EXCHANGE PARTITION FOR (1) WITH TABLE s.u",
        "ALTER TABLE s.t SPLIT PARTITION FOR (1) AT (5) INTO (PARTITION low, PARTITION high)",
        "ALTER TABLE s.t ADD PARTITION later START (20) END (30)",
        "ALTER TABLE s.p RENAME TO q",
        "ALTER TABLE s.t OWNER TO bob",
    ],
    """CREATE VIEW s.v AS SELECT 1 AS a; CREATE MATERIALIZED VIEW s.m AS SELECT 1 AS a; CREATE SEQUENCE s.n;
    GRANT SELECT ON s.v, s.m, s.n TO ann""": [
        "REVOKE SELECT ON s.v, s.m, s.n FROM ann",
        "GRANT SELECT ON s.v, s.m, s.n TO bob",
        "CREATE OR REPLACE VIEW s.v WITH (security_barrier) AS SELECT 2 AS a",
        "ALTER VIEW s.v SET (security_invoker)",
        "ALTER VIEW s.v RENAME TO w",
        "REFRESH MATERIALIZED VIEW s.m",
        "ALTER SEQUENCE s.n INCREMENT 2 RESTART",
    ],
    "CREATE FUNCTION s.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE DOMAIN s.d AS int; CREATE TYPE s.e AS ENUM ('a')": [
        "REVOKE EXECUTE ON FUNCTION s.f FROM PUBLIC",
        "ALTER DOMAIN s.d OWNER TO bob; ALTER TYPE s.e ADD VALUE 'b'",
        "CREATE OR REPLACE FUNCTION s.f() RETURNS int LANGUAGE sql AS 'SELECT 2'",
        "ALTER FUNCTION s.f SECURITY DEFINER",
        "ALTER FUNCTION s.f OWNER TO bob",
        "ALTER DOMAIN s.d ADD CHECK (VALUE > 0)",
        "ALTER TYPE s.e RENAME TO g",
        "ALTER SCHEMA s RENAME TO r",
    ],
}
# Each object is listed with the oid of its schema, since two schemas may swap their names.
STATE = """
    SELECT oid, concat_ws(' ', nspname, nspowner, nspacl) FROM pg_namespace WHERE nspname IN ('s', 'o', 'r')
    UNION ALL SELECT relnamespace, concat_ws(' ', relname, relowner, relacl, relrowsecurity, relispartition, reloptions, relchecks, attname, atttypid, attacl,
        CASE relkind WHEN 'v' THEN pg_get_viewdef(c.oid) END)
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE c.oid >= 16384 AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT pronamespace, concat_ws(' ', proname, proowner, proacl, prosrc, prosecdef) FROM pg_proc WHERE proname = 'f'
    UNION ALL SELECT typnamespace, concat_ws(' ', typname, typowner, enumlabel) FROM pg_type t LEFT JOIN pg_enum ON enumtypid = t.oid WHERE typname IN ('d', 'e', 'g')
    UNION ALL SELECT defaclnamespace, defaclacl::text FROM pg_default_acl
    UNION ALL SELECT 0, conname FROM pg_constraint
    UNION ALL SELECT 0, pg_get_expr(polqual, polrelid) FROM pg_policy
    UNION ALL SELECT 0, seqincrement::text FROM pg_sequence"""


def has_failed(outcome):
    return isinstance(outcome, str) and len(outcome) == 5 and outcome[0].isdigit()


def state_after(*statements):
    """What these would leave, or None if one fails."""
    first.execute("BEGIN")
    state = None if any(has_failed(rig.attempt(first, sql)) for sql in statements) else sorted(first.execute(STATE))
    first.execute("ROLLBACK")
    return state


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    first = cluster.connect()
    # It times out only on a lock that the open transaction holds, and so will never get.
    second = cluster.connect(options="-c lock_timeout=1ms")
    first.execute("CREATE ROLE ann; CREATE ROLE bob")
    lost, both_committed = [], 0
    for setup, statements in OBJECTS.items():
        for pair in itertools.permutations(statements, 2):
            if "EVERY_PAIR" not in os.environ and pair[1] not in statements[:2]:
                continue
            first.execute(f"DROP SCHEMA IF EXISTS s, o, r CASCADE; CREATE SCHEMA s; CREATE SCHEMA o; {setup}")
            allowed = [state_after(*pair), state_after(*reversed(pair))]
            first.execute(f"BEGIN; {pair[0]}")
            outcomes = [rig.attempt(second, pair[1]), rig.attempt(first, "COMMIT")]
            if not any(map(has_failed, outcomes)):
                both_committed += 1
                if sorted(first.execute(STATE)) not in allowed:
                    lost.append(pair)
            elif not {it for it in outcomes if has_failed(it)} <= {"40001", "55P03"} and None not in allowed:
                lost.append((pair, outcomes))
    if not both_committed:
        rig.undecided("no two statements committed")
    rig.verdict(lost, f"{both_committed} pairs committed. No order gives the outcome of: " + "".join(f"\n{it}" for it in lost))
