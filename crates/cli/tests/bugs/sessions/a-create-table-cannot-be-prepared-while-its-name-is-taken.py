"""A job prepares DROP TABLE and CREATE TABLE AS, and then runs them in turn. Preparing the second fails with 42P07 because last night's table is still there.
JDBC with `prepareThreshold=-1` does the same for "DROP TABLE IF EXISTS t; CREATE TABLE t ...", since it describes both before it runs either.

Promise: drivers work as they do with PostgreSQL, which looks for the name only when the statement runs.
Cause: Parse binds the whole definition, with its check that the name is free.
Control: the same steps succeed if there is no such table yet.
"""

import rig

STEPS = {b"drop": b"DROP TABLE IF EXISTS report", b"create": b"CREATE TABLE report AS SELECT 1 AS total"}


def failures(cluster):
    with cluster.connect() as db:
        results = [db.pgconn.prepare(name, sql) for name, sql in STEPS.items()]
        results += [db.pgconn.exec_prepared(name, []) for name in STEPS]
        return [result.error_message for result in results if result.error_message]


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if failures(cluster):
        rig.undecided("the control fails")
    failed = failures(cluster)
    rig.verdict(failed, f"the second night's errors: {failed}")
