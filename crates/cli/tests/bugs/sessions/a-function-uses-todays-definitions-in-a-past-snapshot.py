"""Under `ledgerline.as_of`, a VOLATILE PL/pgSQL function or a DO block calls today's functions, and looks names up in today's catalog.
So December's tax is computed at today's rate, though the same function gives December's when its argument comes from a row.
A table that has since been dropped is missing (42P01).

Promise: docs/undo.md, definitions are "All of that time: tables, views, functions and `pg_catalog`". One moment has one answer.
Cause: `SessionHost::evaluator` in crates/session/src/session/routines.rs takes `Transaction::view`, and never `view_as_of`.
Control: the same expressions outside a routine, and the function called for a table's rows.
"""

import rig

SETUP = [
    """
    CREATE TABLE invoice AS SELECT 100 AS amount;
    CREATE TABLE refund AS SELECT 7 AS amount;
    CREATE FUNCTION rate() RETURNS int LANGUAGE sql AS 'SELECT 19';
    CREATE FUNCTION tax(amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN amount * rate() / 100; END $$;
    CREATE FUNCTION refunds() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(amount) FROM refund); END $$;
    """,
    "SELECT ledgerline.keep_snapshot('december')",
    """
    CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql AS 'SELECT 25';
    DROP TABLE refund;
    """,
    "SET ledgerline.as_of = 'december'",
]
# The control, the trial, and the answer to both.
CASES = [
    ("SELECT tax(amount) FROM invoice", "SELECT tax(100)", 19),
    ("SELECT sum(amount) FROM refund", "SELECT refunds()", 7),
]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    connection = cluster.connect()
    for sql in SETUP:
        connection.execute(sql)
    wrong = []
    for control, trial, answer in CASES:
        if rig.attempt(connection, control) != [(answer,)]:
            rig.undecided(f"the control failed: {control}")
        if (got := rig.attempt(connection, trial)) != [(answer,)]:
            wrong.append(f"{trial} gave {got}, not {answer}")
    rig.verdict(wrong, "\n".join(wrong) or "each function saw December's definitions")
