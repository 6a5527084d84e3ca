"""A `timestamp(p)` or `time(p)` column is described with the modifier -1, so a driver reports six digits.

Promise: drivers work as they do with PostgreSQL.
Cause: `Field::described_modifier` left out the digits of a second.
"""

import psycopg

import rig


def observe(connection):
    connection.exec_(b"CREATE TABLE scan (a timestamp(3), b time(0), c timestamptz(6), d timestamp)")
    result = connection.exec_(b"SELECT *, d::timestamp(2), a::timestamp, a + interval '1s', coalesce(a, a) FROM scan")
    return [result.fmod(column) for column in range(8)]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
