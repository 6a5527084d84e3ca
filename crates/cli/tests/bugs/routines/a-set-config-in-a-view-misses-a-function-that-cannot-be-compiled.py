"""A view sets the time zone by `set_config`, and to the right of that calls a function that uses EXECUTE. It gives the day of the old zone.

Promise: a change of a setting is seen by the rest of its statement, or the statement fails with 0A000.
Cause: a view's `set_config` is left to the plan, but `resolve_locking` in crates/session/src/session/execute.rs calls a function that
cannot be compiled before the plan runs.
Control: with a function that can be compiled, the two servers agree.
"""

import psycopg
import rig

SETUP = """
    CREATE FUNCTION {0}_day(moment timestamptz) RETURNS text LANGUAGE plpgsql AS $$ DECLARE day date; BEGIN {1}; RETURN day; END $$;
    CREATE VIEW {0} AS SELECT set_config('TimeZone', 'Asia/Tokyo', true), {0}_day('2024-01-31 20:00+00')"""
BODIES = {"compiled": "day := moment::date", "interpreted": "EXECUTE 'SELECT $1::date' INTO day USING moment"}

with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = psycopg.connect(dsn, autocommit=True), cluster.connect()
    for connection in theirs, ours:
        connection.execute("SET timezone = 'UTC'")
        for name, body in BODIES.items():
            connection.execute(SETUP.format(name, body))
    if (control := rig.attempt(ours, "TABLE compiled")) != rig.attempt(theirs, "TABLE compiled"):
        rig.undecided(f"the control gave {control}")
    expected, got = rig.attempt(theirs, "TABLE interpreted"), rig.attempt(ours, "TABLE interpreted")
    rig.verdict(got not in (expected, "0A000"), f"PostgreSQL gave {expected}, and Ledgerline {got}")
