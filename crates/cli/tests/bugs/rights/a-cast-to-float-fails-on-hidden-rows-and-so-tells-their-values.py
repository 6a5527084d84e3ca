"""Under a policy with a subquery, a role's cast of a numeric to `float8` is tried on the hidden rows. It fails if the numeric is too large, so twenty queries tell a hidden salary exactly.
The same works through a `security_barrier` view.

Promise: docs/row-security.md: a role that a policy binds "has its expressions fail only on rows that it may see".
Cause: `can_fail_itself` in crates/expr/src/hazards.rs takes every cast of an exact number to `float8` for total. An unconstrained `numeric` can overflow or underflow it.
Control: the role cannot see the row, and none of the same queries fails with a cast to `real`.
"""

import rig

SALARY = 731_529
QUERY = "SELECT id FROM {} WHERE (CASE WHEN id = 2 AND salary >= {} THEN 1e400 ELSE 0 END)::{} >= 0"
OWN = "depot IN (SELECT depot FROM manager WHERE login = current_user)"


def search(connection, relation, float_type):
    """The greatest guess for which the query overflows, or 0."""
    found = 0
    for bit in reversed(range(20)):
        if rig.attempt(connection, QUERY.format(relation, found | 1 << bit, float_type)) == "22003":
            found |= 1 << bit
    return found


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute(f"CREATE TABLE staff (id int, depot int, salary int); INSERT INTO staff VALUES (1, 1, 100), (2, 2, {SALARY})")
    db.execute("CREATE TABLE manager (login name, depot int); INSERT INTO manager VALUES ('clerk', 1)")
    db.execute(f"ALTER TABLE staff ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON staff USING ({OWN})")
    db.execute(f"CREATE VIEW own_staff WITH (security_barrier) AS SELECT * FROM staff WHERE {OWN}")
    db.execute("CREATE USER clerk; GRANT SELECT ON staff, own_staff, manager TO clerk")
    clerk = cluster.connect(user="clerk")
    relations = ["staff", "own_staff"]
    if any(rig.attempt(clerk, f"SELECT id FROM {name}") != [(1,)] or search(clerk, name, "real") for name in relations):
        rig.undecided("the controls fail")
    found = [search(clerk, name, "float8") for name in relations]
    rig.verdict(any(found), f"from which queries fail, the clerk finds {found}; the hidden salary is {SALARY}")
