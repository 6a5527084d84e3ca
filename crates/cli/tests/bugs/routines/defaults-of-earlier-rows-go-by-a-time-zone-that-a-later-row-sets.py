"""The second row of an INSERT calls a function that sets the time zone. The first row's default goes by that zone too, and stores another day.

Promise: a result equals that of a single-node reference run.
Cause: `resolve_locking` in crates/session/src/session/execute.rs computes what is written to the left of such a call before it. The defaults
of an INSERT of several rows are left to the plan, which runs after every call.
Control: with the default's expression written in each row, the two servers agree.
"""

import psycopg
import rig

MOMENT = "timestamptz '2024-01-31 20:00+00'"
SETUP = f"""
    SET timezone = 'UTC'; CREATE TABLE booked (day date DEFAULT {MOMENT}, office int);
    CREATE FUNCTION go_east() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL TIME ZONE 'Asia/Tokyo'; RETURN 2; END $$"""
INSERT = "INSERT INTO booked {} RETURNING office, day::text"
CONTROL = INSERT.format(f"VALUES ({MOMENT}, 1), ({MOMENT}, go_east())")
OMITTED = INSERT.format("(office) VALUES (1), (go_east())")


def first_day(connection, sql):
    rows = rig.attempt(connection, sql)
    return rows if isinstance(rows, str) else dict(rows)[1]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = psycopg.connect(dsn, autocommit=True), cluster.connect()
    theirs.execute(SETUP)
    ours.execute(SETUP)
    if first_day(ours, CONTROL) != first_day(theirs, CONTROL):
        rig.undecided("the control differs")
    expected, got = first_day(theirs, OMITTED), first_day(ours, OMITTED)
    rig.verdict(got not in (expected, "0A000"), f"the first row's day is {expected} in PostgreSQL, and {got} in Ledgerline")
