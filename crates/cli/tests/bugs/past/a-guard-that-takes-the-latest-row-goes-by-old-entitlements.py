"""A guard shows a case to whoever its latest row names. Once a later row names someone else, the clerk still reads the case under ledgerline.as_of,
if the guard finds the latest row by DISTINCT ON or by LIMIT.

Promise: docs/undo.md: a guard is refused "if it may choose one row by another".
Cause: crates/sql/src/guards/queries.rs discards the origin of ORDER BY, though with DISTINCT ON, LIMIT or OFFSET the other rows decide whether one is kept.
Control: the same guard is refused if it is written with row_number().
"""

import rig

LATEST = {
    "control": "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY version DESC) AS n FROM cases) s WHERE n = 1",
    "by_distinct": "SELECT DISTINCT ON (id) * FROM cases ORDER BY id, version DESC",
    "by_limit": "SELECT * FROM cases ORDER BY version DESC LIMIT 1",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE TABLE cases (id int, version int, login text, notes text); INSERT INTO cases VALUES (1, 1, 'clerk', 'secret')")
    for view, latest in LATEST.items():
        db.execute(f"CREATE VIEW {view} AS SELECT notes FROM ({latest}) latest WHERE login = current_user; GRANT SELECT ON {view} TO clerk")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    db.execute("INSERT INTO cases VALUES (1, 2, 'boss', 'secret'); SET ROLE clerk")
    today = [rig.attempt(db, f"TABLE {view}") for view in LATEST]
    db.execute(f"SET ledgerline.as_of = '{moment}'")
    seen = {view: rig.attempt(db, f"TABLE {view}") for view in LATEST}
    if any(today) or seen["control"] != "42501":
        rig.undecided(f"the control fails: {today}, {seen}")
    rig.verdict([("secret",)] in seen.values(), f"the clerk saw {seen}")
