"""A binary `name` parameter of 70 bytes is silently cut to 63.

Promise: values are read as PostgreSQL reads them. It cuts one that comes as text, and refuses a binary one with 42622.
Cause: both formats shared the rule for text.
"""

import psycopg

import rig

NAME = 19


def observe(connection):
    results = [connection.exec_params(b"SELECT length($1)", [b"x" * size], [NAME], [is_binary]) for size in (63, 64, 70) for is_binary in (0, 1)]
    return [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0) for result in results]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
