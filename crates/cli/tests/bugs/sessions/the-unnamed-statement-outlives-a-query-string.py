"""The unnamed prepared statement can still be run after a simple query, even one that failed.

Promise: the protocol is PostgreSQL's, in which a simple query destroys the unnamed statement.
Cause: only the next Parse removed it.
"""

import psycopg

import rig


def observe(connection):
    states = []
    for sql in [b"SELECT 1", b"SELECT 1 / 0", b"SELEC", b""]:
        connection.prepare(b"", b"SELECT 1")
        connection.exec_(sql)
        states.append(connection.exec_prepared(b"", []).error_field(psycopg.pq.DiagnosticField.SQLSTATE))
    return states


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
