"""A CASE with a constant condition, or a variable for one, passes on the domain of the branch that is taken. PostgreSQL's is of the base type.

So a table made from it, or a record's field, refuses values with 23514.
Promise: domains act as in PostgreSQL.
Cause: modifiers.rs keeps `Modifier::domain` when it folds a choice. PostgreSQL folds the scale, but never the type.
Control: a condition that is no constant.
"""

import rig

SETUP = """CREATE DOMAIN grams AS int CHECK (VALUE > 0); CREATE TABLE crate (weight grams); INSERT INTO crate VALUES (1);
    CREATE TABLE varying_case AS SELECT CASE WHEN weight > 0 THEN weight ELSE 0 END AS weight FROM crate;
    CREATE TABLE constant_case AS SELECT CASE WHEN true THEN weight ELSE 0 END AS weight FROM crate;
    CREATE FUNCTION net(is_gross bool) RETURNS int LANGUAGE plpgsql AS $$DECLARE it record;
    BEGIN SELECT CASE WHEN is_gross THEN weight ELSE 0 END AS weight INTO it FROM crate; it.weight := it.weight - 1; RETURN it.weight; END$$"""
CONTROL = "INSERT INTO varying_case VALUES (0)"
STATEMENTS = [
    "INSERT INTO constant_case VALUES (0)",
    "SELECT net(true)",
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
