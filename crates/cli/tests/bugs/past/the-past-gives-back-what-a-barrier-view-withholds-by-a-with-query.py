"""A barrier view shows each employee the pay of her own department. One who has left a department still reads its pay under ledgerline.as_of,
if the view consults its table through a WITH query or a window.

Promise: docs/undo.md: the past of a `security_barrier` view is refused "if it reads more than one table or one twice".
Cause: `Reach` in crates/model/src/catalog/past_rights.rs counts how often the text names a table, which is once here.
Control: the same view with the table named twice is refused.
"""

import rig

MINE = "SELECT pay FROM {0} WHERE dept IN (SELECT dept FROM {0} WHERE login = current_user)"
VIEWS = {
    "control": MINE.format("staff"),
    "by_with": "WITH everyone AS (SELECT * FROM staff) " + MINE.format("everyone"),
    "by_window": "SELECT pay FROM (SELECT pay, bool_or(login = current_user) OVER (PARTITION BY dept) AS is_mine FROM staff) s WHERE is_mine",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE TABLE staff (login text, dept text, pay int)")
    db.execute("INSERT INTO staff VALUES ('clerk', 'board', 1), ('ann', 'board', 999)")
    for name, query in VIEWS.items():
        db.execute(f"CREATE VIEW {name} WITH (security_barrier) AS {query}; GRANT SELECT ON {name} TO clerk")
    moment = db.execute("SELECT now()::text").fetchone()[0]
    db.execute("UPDATE staff SET dept = 'post room' WHERE login = 'clerk'")
    db.execute(f"SET ROLE clerk; SET ledgerline.as_of = '{moment}'")
    seen = {name: rig.attempt(db, f"SELECT max(pay) FROM {name}") for name in VIEWS}
    if seen["control"] != "42501":
        rig.undecided(f"the control fails: {seen}")
    rig.verdict([(999,)] in seen.values(), f"the clerk saw {seen}")
