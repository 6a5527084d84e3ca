"""A REPEATABLE READ transaction defers its constraints, locks a table and sums it. The sum lacks a row that was committed before
the LOCK TABLE, and before the transaction's first query. SET TRANSACTION ISOLATION LEVEL fails with 25001 in the same place.

Promise: every query sees the transactions committed before it started. As in PostgreSQL, REPEATABLE READ takes its snapshot at the
first query, so that one which follows LOCK TABLE has all of that table's commits.
Cause: `Transaction::view_for` in crates/session/src/transaction.rs fixes the snapshot for every statement that is bound, except
LOCK TABLE. PostgreSQL also excepts SET CONSTRAINTS.
Control: without SET CONSTRAINTS, the two servers agree.
"""

import psycopg

import rig


def answers(dsn, first):
    with psycopg.connect(dsn, autocommit=True) as closer, psycopg.connect(dsn, autocommit=True) as writer:
        writer.execute("DROP TABLE IF EXISTS payment; CREATE TABLE payment AS SELECT 100 AS amount")
        closer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")
        writer.execute("INSERT INTO payment VALUES (50)")
        closer.execute("LOCK TABLE payment IN EXCLUSIVE MODE")
        total = rig.attempt(closer, "SELECT sum(amount) FROM payment")
        closer.execute(f"COMMIT; BEGIN; {first}")
        return total, rig.attempt(closer, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")


with rig.postgres() as reference, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if answers(reference, "") != answers(cluster.dsn, ""):
        rig.undecided("the control differs")
    expected, got = (answers(dsn, "SET CONSTRAINTS ALL DEFERRED") for dsn in (reference, cluster.dsn))
    rig.verdict(got != expected, f"PostgreSQL: {expected}\nLedgerline: {got}")
