"""`OFFSET floor(random() * n) LIMIT 1`, the usual way to draw a row, draws the same one for every outer row: in a subquery, a LATERAL or a function.

Promise: a subquery that mentions an outer column runs for each outer row, and a volatile function gives a fresh value for each row.
Cause: `Binder::constant` (sql/src/binder.rs) computes a volatile LIMIT, OFFSET or frame bound while binding. The plan then has a literal, so
`Routines::check_query` also sees nothing that varies, and lets one call stand for all.
Control: the same query in separate statements.
"""

import rig

DRAW = "ORDER BY id OFFSET floor(random() * 900) LIMIT 1"
QUERIES = {
    "subquery": f"SELECT (SELECT id FROM auditor WHERE id <> invoice.id {DRAW}) FROM invoice",
    "lateral": f"SELECT drawn.id FROM invoice, LATERAL (SELECT id FROM auditor WHERE id <> invoice.id {DRAW}) drawn",
    "SQL function": "SELECT draw_in_sql() FROM invoice",
    "PL/pgSQL function": "SELECT draw_in_plpgsql() FROM invoice",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE auditor AS SELECT generate_series(1, 1000) AS id")
    db.execute("CREATE TABLE invoice AS SELECT generate_series(2001, 2020) AS id")
    db.execute(f"CREATE FUNCTION draw_in_sql() RETURNS int LANGUAGE sql AS 'SELECT id FROM auditor {DRAW}'")
    db.execute(f"CREATE FUNCTION draw_in_plpgsql() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM auditor {DRAW}); END'")
    if len({db.execute(f"SELECT id FROM auditor {DRAW}").fetchone() for _ in range(20)}) == 1:
        rig.undecided("the control fails")
    outcomes = {name: rig.attempt(db, query) for name, query in QUERIES.items()}
    drawn = {name: len(set(rows)) if isinstance(rows, list) else rows for name, rows in outcomes.items()}
    if any(isinstance(outcome, str) and outcome != "0A000" for outcome in drawn.values()):
        rig.undecided(f"a query fails: {drawn}")
    rig.verdict(1 in drawn.values(), f"different auditors drawn for 20 invoices: {drawn}")
