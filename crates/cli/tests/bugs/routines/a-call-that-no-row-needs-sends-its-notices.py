"""A function with constant arguments sends its notices though CASE or WHERE keeps every row from it.

Promise: docs/volatile-calls.md, rule 4.
Cause: the session makes such a call before the statement runs.
Control: a call that a row needs sends its notice, and gives its value even if it takes long.
"""

import psycopg

import rig

SETUP = """
    CREATE TABLE contract (id int); INSERT INTO contract VALUES (1), (2);
    CREATE FUNCTION warn(what text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', what; RETURN 1; END $$;
    CREATE FUNCTION fail(what text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', what; RAISE 'no'; END $$"""
QUERIES = [
    "SELECT CASE WHEN id > 5 THEN warn('no') ELSE 0 END FROM contract",
    "SELECT CASE id WHEN 5 THEN warn('no') WHEN 2 THEN warn('yes') WHEN 6 THEN fail('never') END FROM contract ORDER BY id",
    "SELECT CASE id WHEN 2 THEN fail('yes') END FROM contract",
    "SELECT coalesce(id, warn('no')) FROM contract ORDER BY 1 LIMIT 1",
    "SELECT warn('no') FROM contract WHERE id > 5",
    "SELECT CASE WHEN (SELECT count(*) FROM contract) > 5 THEN warn('no') END",
    "SELECT id FROM contract ORDER BY id LIMIT warn('yes')",
    "UPDATE contract SET id = CASE WHEN id > 5 THEN warn('no') ELSE id END",
]


def outcome(connection, sql):
    notices = []

    def note(notice):
        notices.append(notice.message_primary)

    connection.add_notice_handler(note)
    result = rig.attempt(connection, sql)
    connection.remove_notice_handler(note)
    return result, notices


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    both = [psycopg.connect(dsn, autocommit=True), cluster.connect()]
    for connection in both:
        connection.execute(SETUP)
    outcomes = [(sql, *(outcome(connection, sql) for connection in both)) for sql in QUERIES]
    found = [(sql, theirs, ours) for sql, theirs, ours in outcomes if theirs != ours]
    rig.verdict(found, f"PostgreSQL's and Ledgerline's outcomes, where they differ: {found}")
