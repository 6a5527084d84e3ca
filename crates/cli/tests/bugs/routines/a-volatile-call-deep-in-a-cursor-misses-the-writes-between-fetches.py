"""A client fetches orders one by one, and spends its credit on each. A VOLATILE function in the cursor's WHERE, subquery or view goes on seeing the first credit.

Promise: docs/functions.md: a VOLATILE function sees what its transaction has written by each fetch, as in PostgreSQL. That page admits the exceptions.
Cause: a fetch computes again only the calls of the outermost select list. See journal/volatile-calls-in-cursors.md.
Control: with the call in that list, the two servers agree.
"""

import psycopg
import rig

SETUP = """
    CREATE TABLE spent (amount int); CREATE TABLE purchase AS SELECT 60 AS amount FROM generate_series(1, 3);
    CREATE FUNCTION can_afford(price int) RETURNS boolean VOLATILE LANGUAGE plpgsql AS $$
    BEGIN RETURN price + (SELECT coalesce(sum(amount), 0) FROM spent) <= 100; END $$;
    CREATE VIEW judged AS SELECT can_afford(amount) FROM purchase"""
CONTROL = "SELECT can_afford(amount) FROM purchase"
QUERIES = ["SELECT true FROM purchase WHERE can_afford(amount)", f"SELECT * FROM ({CONTROL}) s", "SELECT * FROM judged"]


def fetched(connection, query):
    rows = []
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(f"DECLARE purchases CURSOR FOR {query}")
            while row := connection.execute("FETCH 1 purchases").fetchone():
                rows += row
                connection.execute("INSERT INTO spent VALUES (60)")
    except psycopg.errors.FeatureNotSupported:
        return "0A000"
    return rows


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = psycopg.connect(dsn, autocommit=True), cluster.connect()
    theirs.execute(SETUP)
    ours.execute(SETUP)
    if fetched(ours, CONTROL) != fetched(theirs, CONTROL):
        rig.undecided("the control differs")
    answers = [(fetched(theirs, query), fetched(ours, query)) for query in QUERIES]
    rig.verdict(any(got not in (expected, "0A000") for expected, got in answers), f"PostgreSQL's and Ledgerline's answers: {answers}")
