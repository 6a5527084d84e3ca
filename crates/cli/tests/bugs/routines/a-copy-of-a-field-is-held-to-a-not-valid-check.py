"""Assigning a stored value of a domain to a record's field of the same domain gives 23514 once the domain has a NOT VALID check.

Promise: domains act as in PostgreSQL, which does not check a value that already has the domain.
Cause: `Compiler::store` and `Frame::assign` guard by the target's domain, whatever the value's is.
Control: a row that passes the check.
"""

import rig

SETUP = """CREATE DOMAIN grams AS int; CREATE TABLE crate (id int, weight grams); INSERT INTO crate VALUES (1, 0), (2, 5);
    ALTER DOMAIN grams ADD CHECK (VALUE > 0) NOT VALID;
    CREATE FUNCTION copied(wanted int) RETURNS int LANGUAGE plpgsql AS $$DECLARE a crate; b crate;
    BEGIN SELECT * INTO a FROM crate WHERE id = wanted; b.weight := a.weight; RETURN b.weight; END$$"""
CONTROL = "SELECT copied(2)"
STATEMENTS = [
    "SELECT copied(1)",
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
