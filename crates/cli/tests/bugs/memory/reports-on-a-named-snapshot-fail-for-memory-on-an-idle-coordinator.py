"""Forty analysts read two named snapshots of a database with a large catalog, all at once. They share those catalogs, so none may be refused memory."""

import rig
from _crowds import at_once, small_coordinators

TABLES, ANALYSTS = 400, 40
COLUMNS = ", ".join(f"shipment_attribute_{n} bigint" for n in range(100))


def report(session, number):
    moment = f"SET ledgerline.as_of = '{['november', 'december'][number % 2]}'"
    # The sleep stands for a report that takes a few seconds.
    return [rig.attempt(session, sql) for sql in (moment, "SELECT count(*), pg_sleep(3) FROM payment")]


with small_coordinators() as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE payment AS SELECT i AS id FROM generate_series(1, 1000) i")
    for first in range(0, TABLES, 50):
        session.execute("; ".join(f"CREATE TABLE feed_{n} ({COLUMNS})" for n in range(first, first + 50)))
    # A later snapshot seals the page of an earlier one.
    for month in ("november", "december", "january"):
        session.execute(f"CREATE TABLE note_of_{month} (id int)")
        session.execute(f"SELECT ledgerline.keep_snapshot('{month}')")
    outcomes = at_once(cluster, ANALYSTS, report)
    rig.verdict(set(outcomes) != {str(["SET", [(1000, "")]])}, f"the reports gave {dict(outcomes)}")
