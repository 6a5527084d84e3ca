"""A function that returns anyelement gives a value of its argument's domain only if it is called by position in a select list.

Promise: domains act as in PostgreSQL. Called in FROM, with a named argument or a quoted literal, through OUT or on a window's value, it is not rounded.
Cause: `domain_of_polymorphic_result` in routine/mod.rs is asked only for scalar calls of `Returns::Value`, and knows only some arguments' domains.
Control: the plain call.
"""

import rig

SETUP = """CREATE DOMAIN cash AS numeric(8, 2); CREATE TABLE bill (amount cash); INSERT INTO bill VALUES (1.5);
    CREATE FUNCTION daily(v anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$BEGIN RETURN v / 7; END$$;
    CREATE FUNCTION daily_out(v anyelement, OUT w anyelement) LANGUAGE plpgsql AS $$BEGIN w := v / 7; END$$;
    CREATE FUNCTION plus(v anyelement, w anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$BEGIN RETURN v + w; END$$"""
CONTROL = "SELECT daily(amount) FROM bill"
STATEMENTS = [
    "SELECT daily(v => amount) FROM bill",
    "SELECT it FROM bill, daily(amount) it",
    "SELECT daily_out(amount) FROM bill",
    "SELECT plus(amount, '1.005') FROM bill",
    "SELECT daily(first_value(amount) OVER ()) FROM bill",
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
