"""`SELECT * FROM unnest(array of a table's rows)` gives one column of records. PostgreSQL gives the rows' columns.

Promise: a result equals the reference's, or is refused. The cause was not looked for.
Control: unnest in the select list.
"""

import rig

SETUP = """CREATE TABLE crate AS SELECT 1 AS id, 2 AS weight"""
CONTROL = "SELECT unnest(array_agg(crate))::text FROM crate"
STATEMENTS = [
    "SELECT * FROM unnest((SELECT array_agg(crate) FROM crate))",
]


def answers(dsn):
    with rig.psycopg.connect(dsn, autocommit=True) as db:
        db.execute(SETUP)
        return [rig.attempt(db, sql) for sql in [CONTROL, *STATEMENTS]]


with rig.postgres() as postgres, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    ours, theirs = answers(cluster.dsn), answers(postgres)
    if ours[0] != theirs[0]:
        rig.undecided(f"the control gave {ours[0]}")
    wrong = [case for case in zip(STATEMENTS, ours[1:], theirs[1:]) if case[1] != case[2]]
    rig.verdict(wrong, f"these differ from PostgreSQL: {wrong}")
