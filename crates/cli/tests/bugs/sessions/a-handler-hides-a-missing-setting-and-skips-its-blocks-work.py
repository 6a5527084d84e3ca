"""A routine uses a setting, a function or a cursor as PostgreSQL allows. Ledgerline lacks it, and fails with 42704, 42883, 42703
or 34000. WHEN OTHERS catches that, so the call succeeds with the handler's answer, and the block's work is not done.

Promise: docs/functions.md, "No handler catches an error that only Ledgerline would raise".
Cause: `may_be_a_limit` in crates/expr/src/handler_conditions.rs knows only the names of catalogs and of `pg_` functions.
`unrecognized` in crates/session/src/settings.rs gives 42704 for PostgreSQL's own settings. And `iterations` in
crates/plpgsql/src/interpreter/control.rs keeps a FOR loop's cursor out of its variable.
Control: a setting that is known is done, and one that PostgreSQL lacks too is skipped. An error that is not caught passes.
"""

import psycopg

import rig

SETUP = """
CREATE TABLE step (name text);
CREATE FUNCTION work_after(statement text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE statement;
    INSERT INTO step VALUES (statement);
    RETURN 'done';
EXCEPTION WHEN OTHERS THEN
    RETURN 'skipped';
END $$
"""
DONE, SKIPPED = [("done",)], [("skipped",)]
CONTROLS = {"SET LOCAL work_mem = '64MB'": DONE, "SET LOCAL no_such_setting = 1": SKIPPED}
TRIALS = [
    "SET LOCAL random_page_cost = 1.1",
    "SET LOCAL join_collapse_limit = 1",
    "SELECT current_setting('work_mem')",
    "SELECT time '10:00' AT TIME ZONE 'UTC'",
    "SELECT point(1, 2) <-> point(0, 0)",
    "SELECT xmin FROM step",
    "DO $$ DECLARE c CURSOR FOR VALUES (1), (2); n int; BEGIN FOR r IN c LOOP FETCH c INTO n; END LOOP; END $$",
]


def work_after(connection, statement):
    return rig.attempt(connection, f"SELECT work_after($sql${statement}$sql$)")


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    theirs, ours = psycopg.connect(dsn, autocommit=True), cluster.connect()
    for connection in theirs, ours:
        connection.execute(SETUP)
        if any(work_after(connection, sql) != answer for sql, answer in CONTROLS.items()):
            rig.undecided("a control failed")
    if any(work_after(theirs, sql) != DONE for sql in TRIALS):
        rig.undecided("PostgreSQL did not do the work")
    skipped = [sql for sql in TRIALS if work_after(ours, sql) == SKIPPED]
    rig.verdict(skipped, f"the work was skipped after: {skipped}")
