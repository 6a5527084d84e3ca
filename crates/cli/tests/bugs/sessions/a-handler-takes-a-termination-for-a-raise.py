"""A call that no row needs raises 57P01 in the very words of `pg_terminate_backend`, and then the session is really terminated.

The statement should fail with FATAL. Instead a handler caught the termination, and the statement succeeded before the session ended.
Cause: `was_raised` (crates/plpgsql/src/runtime.rs) went by an error's code and message alone.
"""

import psycopg
import rig

UNNEEDED = "CASE WHEN id > 9 THEN imitate() END FROM item"
TERMINATE = "PERFORM pg_terminate_backend(pg_backend_pid()); PERFORM pg_sleep(60)"
STATEMENTS = [
    [f"DO $$ BEGIN PERFORM {UNNEEDED}; {TERMINATE}; EXCEPTION WHEN OTHERS THEN NULL; END $$"],
    [f"SELECT {UNNEEDED}", f"DO $$ BEGIN {TERMINATE}; END $$"],
]


def outcome(db, statements):
    try:
        return [db.execute(it).statusmessage for it in statements]
    except psycopg.Error as error:
        return error.diag.severity, error.sqlstate


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE item AS SELECT generate_series(1, 9) AS id")
    db.execute("""CREATE FUNCTION imitate() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM 1 FROM item;
        RAISE SQLSTATE '57P01' USING MESSAGE = 'terminating connection due to administrator command'; END $$""")
    got = [outcome(cluster.connect(), statements) for statements in STATEMENTS]
    rig.verdict(any(it != ("FATAL", "57P01") for it in got), f"the terminated statements gave {got}")
