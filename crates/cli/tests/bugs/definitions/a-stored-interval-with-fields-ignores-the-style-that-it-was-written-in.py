"""Under sql_standard, a default or view with `interval '-1 day 2:30' day to minute` is -21:30 and not -26:30, even for the session that wrote it.

Promise: a stored expression means one thing, which is PostgreSQL's.
Likely cause: a literal with fields is not read when it is defined, so it stays text and is taken for one of release 0.5, to be read in the default style.
Control: the same literal without fields.
"""

import rig

SETUP = """SET intervalstyle = sql_standard;
    CREATE TABLE shift (plain interval DEFAULT interval '-1 day 2:30', fielded interval DEFAULT interval '-1 day 2:30' day to minute);
    INSERT INTO shift DEFAULT VALUES"""
CONTROL = "SELECT extract(epoch FROM plain)::int FROM shift"
STATEMENTS = [
    "SELECT extract(epoch FROM fielded)::int FROM shift",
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
