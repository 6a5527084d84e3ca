"""JDBC's `{? = call upper(?)}` fails with 42883, as do other calls that have a void parameter for an output.

Promise: drivers work as they do with PostgreSQL, which leaves such a parameter out of a function's arguments.
Cause: a void parameter was an argument like any other.
"""

import psycopg

import rig

TEXT, VOID = 25, 2278
SETUP = b"""
    CREATE FUNCTION both_cases(OUT small text, given text, OUT large text) LANGUAGE plpgsql AS 'BEGIN small := lower($2); large := upper($2); END';
    CREATE FUNCTION shout(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)';
    CREATE PROCEDURE enlarge(OUT large text, given text) LANGUAGE plpgsql AS 'BEGIN large := upper(given); END'"""
CALLS = {
    b"select * from upper($1, $2) as result": [VOID, TEXT],
    b"select upper($1, $2)": [VOID, TEXT],
    b"select * from pi($1) as result": [VOID],
    b"select * from shout($1, $2) as result": [VOID, TEXT],
    b"select * from both_cases($1, $2, $3) as result": [VOID, TEXT, VOID],
    b"call enlarge($1, $2)": [VOID, TEXT],
    b"call enlarge(given => $1, large => $2)": [TEXT, VOID],
}


def observe(connection):
    assert not connection.exec_(SETUP).error_message
    results = [connection.exec_params(sql, [b"Zug" if oid == TEXT else None for oid in oids], oids) for sql, oids in CALLS.items()]
    return [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0) for result in results]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
