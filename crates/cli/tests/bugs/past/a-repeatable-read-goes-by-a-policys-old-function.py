"""A function or a view that a policy uses is replaced, to admit fewer rows. An open REPEATABLE READ transaction goes on reading them all.

Promise: docs/row-security.md: a change "takes effect with each session's next statement ... even in a REPEATABLE READ transaction", as in PostgreSQL.
Cause: Drift::check_policy accepted any condition that the snapshot had, and that was bound to the snapshot's functions and views.
Control: a function that the policy does not use is replaced, and the transaction goes on.
"""

import rig

FUNCTION = "CREATE OR REPLACE FUNCTION {}(id int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT {}'"
CHANGES = {
    "control": FUNCTION.format("unused", "false"),
    "direct": FUNCTION.format("admits", "is_known(id) AND id < 4"),
    "indirect": FUNCTION.format("is_known", "id < 3"),
    "view": "CREATE OR REPLACE VIEW allowed AS SELECT 1 AS id",
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for name, body in ("unused", "true"), ("is_known", "true"), ("admits", "is_known(id)"):
        db.execute(FUNCTION.format(name, body))
    db.execute("CREATE TABLE payment AS SELECT generate_series(1, 4) AS id; CREATE VIEW allowed AS SELECT generate_series(1, 4) AS id")
    db.execute("CREATE USER clerk; GRANT SELECT ON payment, allowed TO clerk; ALTER TABLE payment ENABLE ROW LEVEL SECURITY")
    db.execute("CREATE POLICY own ON payment USING (admits(id) AND id IN (TABLE allowed))")
    clerk = cluster.connect(user="clerk")
    leaks = {}
    for name, change in CHANGES.items():
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM payment")
        db.execute(change)
        seen = rig.attempt(clerk, "SELECT count(*) FROM payment")
        clerk.execute("ROLLBACK")
        if name == "control" and seen != [(4,)]:
            rig.undecided(f"the control gave {seen}")
        if seen not in ("40001", rig.attempt(clerk, "SELECT count(*) FROM payment")):
            leaks[name] = seen
    rig.verdict(leaks, f"the open transaction counted more than a new one: {leaks}")
