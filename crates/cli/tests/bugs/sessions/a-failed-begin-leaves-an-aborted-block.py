"""A BEGIN ISOLATION LEVEL that comes too late in a query string fails, and every later statement then gets 25P02.

Promise: transactions act as in PostgreSQL, where the session is idle again.
Cause: BEGIN marked its transaction as a block before it checked the mode.
"""

import psycopg

import rig

LATE = b"SELECT 1; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 2"


def observe(connection):
    strings = [LATE, b"SELECT 1", b"BEGIN; " + LATE, b"SELECT 1"]
    return [(connection.exec_(sql).error_field(psycopg.pq.DiagnosticField.SQLSTATE), connection.transaction_status) for sql in strings]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
