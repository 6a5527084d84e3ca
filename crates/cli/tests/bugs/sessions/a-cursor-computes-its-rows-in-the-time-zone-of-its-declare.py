"""A transaction declares a cursor, changes its time zone, and fetches. Each moment is shown in the new zone, but its date is
computed in the old one, so a row says both 1 February and 31 January. PostgreSQL computes both in the new zone.

Promise: a result equals PostgreSQL's, and docs/compatibility.md lists each known difference.
Cause: `declare` in crates/session/src/session/control.rs starts the query with the context of the DECLARE, and
`fetch_from_cursor` does not check that the settings on which it depends are still those.
Control: with the SET before the DECLARE, the two servers agree. A refusal with 0A000 passes too.
"""

import psycopg

import rig

DECLARE = "DECLARE days CURSOR FOR SELECT at, at::date FROM scan"
SET = "SET LOCAL TimeZone = 'Asia/Tokyo'"


def answers(connection, *statements):
    return [rig.attempt(connection, sql) for sql in ("BEGIN", *statements, "FETCH days", "ROLLBACK")]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = psycopg.connect(dsn, autocommit=True), cluster.connect()
    for connection in theirs, ours:
        connection.execute("CREATE TABLE scan AS SELECT timestamptz '2024-01-31 20:00+00' AS at")
    if answers(theirs, SET, DECLARE) != answers(ours, SET, DECLARE):
        rig.undecided("the control differs")
    expected, got = answers(theirs, DECLARE, SET), answers(ours, DECLARE, SET)
    rig.verdict(got != expected and "0A000" not in got, f"PostgreSQL: {expected[3]}\nLedgerline: {got[3]}")
