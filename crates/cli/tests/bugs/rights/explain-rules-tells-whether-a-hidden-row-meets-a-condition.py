"""EXPLAIN (ANALYZE, RULES) hides its counts from a role that a policy binds, but lists the rules that the segments used. Under a policy with a subquery, `empty_build_short_circuit` is among them
just when no row, hidden or not, meets the role's condition. So twenty statements tell a hidden salary exactly, though they all have one plan.

Promise: docs/row-security.md: such a role "gets the plan without estimates or counts". Only the time, the memory and the plan's shape may depend on hidden rows.
Cause: crates/session/src/session/explain.rs prints the rules that fired without asking `has_hidden_rows`.
Control: the role cannot see the row, and the same search finds nothing without ANALYZE.
"""

import rig

SALARY = 731_529


def search(connection, options):
    """The greatest guess for which the join had a row to build on, or 0 if all guesses look alike."""
    found = 0
    for bit in reversed(range(20)):
        plan = connection.execute(f"EXPLAIN ({options}) SELECT * FROM staff WHERE CASE WHEN id = 2 THEN salary END >= {found | 1 << bit}").fetchall()
        if "empty_build_short_circuit" not in str(plan):
            found |= 1 << bit
    return found % (2**20 - 1)


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(f"CREATE TABLE staff (id int, depot int, salary int); INSERT INTO staff VALUES (1, 1, 100), (2, 0, {SALARY}), (3, 0, 2000000)")
    db.execute("CREATE TABLE manager AS SELECT 'clerk'::name AS login, depot FROM generate_series(1, 1000) depot DISTRIBUTED BY (login)")
    db.execute("ALTER TABLE staff ENABLE ROW LEVEL SECURITY")
    db.execute("CREATE POLICY own ON staff USING (depot IN (SELECT depot FROM manager WHERE login = current_user))")
    db.execute("CREATE USER clerk; GRANT SELECT ON staff, manager TO clerk")
    db.execute("ANALYZE")
    clerk = cluster.connect(user="clerk")
    if rig.attempt(clerk, "SELECT id FROM staff") != [(1,)] or search(clerk, "RULES"):
        rig.undecided("the controls fail")
    found = search(clerk, "ANALYZE, RULES")
    rig.verdict(found, f"from the rules that ran, the clerk finds {found}; the hidden salary is {SALARY}")
