"""An INSERT that calls a function that writes fails with 0A000 if another session meanwhile replaces any view, defines a function of that name in
any schema, or grants a right on the table. PostgreSQL runs it with the definitions that it began with.
Cause: crates/session/src/session/routines.rs, view_after_call compared whole catalogs, and took another session's changes for the function's.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

UNRELATED = "CREATE OR REPLACE VIEW unrelated AS SELECT {} AS n"
CASES = [
    ("logs", UNRELATED.format(2)),
    ("logs", "CREATE FUNCTION elsewhere.logs() RETURNS int LANGUAGE sql AS 'SELECT 7'"),
    ("logs", "GRANT SELECT ON orders TO PUBLIC"),
    ("defines", UNRELATED.format(3)),
    ("logs", "CREATE OR REPLACE FUNCTION logs() RETURNS int LANGUAGE sql AS 'SELECT 7'"),
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    session, other = cluster.connect(), cluster.connect()
    session.execute(f"""CREATE SCHEMA elsewhere; CREATE TABLE audit (n int); CREATE TABLE orders (a int, b int); {UNRELATED.format(1)};
        CREATE SEQUENCE calls; CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$;
        CREATE FUNCTION logs() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO audit VALUES (1); PERFORM nextval('calls'); PERFORM pg_advisory_xact_lock(1); RETURN 1; END $$;
        CREATE FUNCTION defines() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN CREATE TABLE scratch (n int); PERFORM nextval('calls'); PERFORM pg_advisory_xact_lock(1); RETURN 1; END $$""")
    outcomes = []
    for function, ddl in CASES:
        other.execute("SELECT pg_advisory_lock(1)")
        calls = rig.attempt(other, "SELECT last_value, is_called FROM calls")
        insert = pool.submit(rig.attempt, session, f"INSERT INTO orders VALUES ({function}(), two()) RETURNING *")
        while not insert.done() and rig.attempt(other, "SELECT last_value, is_called FROM calls") == calls:
            time.sleep(0.05)
        other.execute(ddl)
        other.execute("SELECT pg_advisory_unlock(1)")
        outcomes.append(insert.result())
rig.verdict(outcomes != [[(1, 2)]] * len(CASES), f"the INSERTs gave {outcomes}")
