"""A guard shows a case's notes to whoever its latest row names. Once a later row names someone else, the clerk still reads them under ledgerline.as_of,
if the guard masks in the very query that picks that row, or if a function takes the first row of an ordered query.

Promise: docs/undo.md: a guard is refused "if it may choose one row by another".
Cause: `Rows::picked` in crates/sql/src/guards/origin.rs widened the outputs only after the select list's choices had been judged.
Nor was it applied to the result of an SQL function, or to an INTO whose order comes from a subquery.
Control: the guard is refused if an outer query tests the row.
"""

import rig

MASK = "CASE WHEN login = session_user THEN notes END"
ORDERED = "SELECT login, notes FROM cases ORDER BY version DESC"
GUARDS = {
    "control": f"SELECT {MASK} FROM ({ORDERED} LIMIT 1) latest",
    "by_distinct": f"SELECT DISTINCT ON (id) {MASK} FROM cases ORDER BY id, version DESC",
    "by_limit": f"SELECT {MASK} FROM cases ORDER BY version DESC LIMIT 1",
    "by_first_row": "SELECT first_row()",
    "by_into": "SELECT first_into()",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; CREATE TABLE cases (id int, version int, login text, notes text); INSERT INTO cases VALUES (1, 1, 'clerk', 'secret')")
    db.execute(f"CREATE FUNCTION first_row() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT {MASK} FROM cases ORDER BY version DESC'")
    db.execute(f"""CREATE FUNCTION first_into() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$
        DECLARE r record; BEGIN SELECT * INTO r FROM ({ORDERED}) s; RETURN CASE WHEN r.login = session_user THEN r.notes END; END $$""")
    for view, query in GUARDS.items():
        db.execute(f"CREATE VIEW {view} AS {query}; GRANT SELECT ON {view} TO clerk")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    db.execute("INSERT INTO cases VALUES (1, 2, 'boss', 'secret')")
    clerk = cluster.connect(user="clerk")
    today = [rig.attempt(clerk, f"TABLE {view}") for view in GUARDS]
    clerk.execute(f"SET ledgerline.as_of = '{moment}'")
    seen = {view: rig.attempt(clerk, f"TABLE {view}") for view in GUARDS}
    if today != [[(None,)]] * len(GUARDS) or seen["control"] != "42501":
        rig.undecided(f"the control fails: {today}, {seen}")
    rig.verdict([("secret",)] in seen.values(), f"the clerk saw {seen}")
