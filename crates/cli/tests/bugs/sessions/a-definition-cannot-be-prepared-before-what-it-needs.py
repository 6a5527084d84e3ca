"""A script's definitions are all prepared, and then run in turn. Those that need an earlier one fail when they are prepared.

Promise: drivers work as they do with PostgreSQL, which looks at a definition's names only when it runs, but for those of its query.
Cause: Parse bound the whole definition.
"""

import psycopg

import rig

STEPS = [
    b"DROP SCHEMA IF EXISTS night CASCADE",
    b"CREATE SCHEMA night",
    b"CREATE TABLE night.load (id int)",
    b"ALTER TABLE night.load ADD COLUMN weight int",
    b"CREATE INDEX by_weight ON night.load (weight)",
    b"CREATE VIEW night.heavy AS SELECT * FROM night.load",
    b"CREATE TABLE night.total AS SELECT $1::int AS weight",
    b"CREATE TABLE IF NOT EXISTS night.total AS SELECT $1::int AS weight",
    b"EXPLAIN CREATE TABLE night.other AS SELECT $1::int AS weight",
    b"TRUNCATE night.load",
    b"CREATE TABLE night.load (id int)",
    b"CREATE TABLE night.copy AS SELECT * FROM missing",
]


def observe(connection):
    results = []
    for night in range(2):
        steps = {b"s%d_%d" % (night, number): sql for number, sql in enumerate(STEPS)}
        results += [connection.prepare(name, sql) for name, sql in steps.items()]
        results += [connection.exec_prepared(name, [b"7"] * sql.count(b"$")) for name, sql in steps.items()]
    return [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs = observe(psycopg.connect(dsn, autocommit=True).pgconn)
    ours = observe(cluster.connect().pgconn)
    rig.verdict(ours != theirs, f"{ours}; PostgreSQL has {theirs}")
