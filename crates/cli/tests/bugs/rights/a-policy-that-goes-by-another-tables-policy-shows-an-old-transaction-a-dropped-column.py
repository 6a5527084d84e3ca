"""A clerk may see the payslips of the employees whom she may see. A secret column is dropped from the payslips, and only then is she let see all employees.

Her open REPEATABLE READ transaction reads everyone's secret, which she could at no moment.
Promise: docs/security.md: an old snapshot gets no new right to a definition that has changed since.
Cause: catalog/questions.rs looks only for system names. But a table that a policy reads answers by today's policies and grants too.
Control: she gains nothing.
"""

import rig

READS = "EXISTS (SELECT FROM employee WHERE employee.id = payslip.id)"
CASES = {
    "control": (READS, "SELECT"),
    "a wider policy": (READS, "ALTER POLICY own ON employee USING (true)"),
    "no row security": (READS, "ALTER TABLE employee DISABLE ROW LEVEL SECURITY"),
    "a grant that a function tries": ("id = 1 OR may_audit()", "GRANT SELECT ON audit TO clerk"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("""CREATE USER clerk; CREATE TABLE audit (id int); CREATE FUNCTION may_audit() RETURNS boolean STABLE LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM audit; RETURN true; EXCEPTION WHEN insufficient_privilege THEN RETURN false; END'""")
    clerk = cluster.connect(user="clerk")
    got = {}
    for name, (condition, gain) in CASES.items():
        db.execute(f"""DROP TABLE IF EXISTS payslip, employee;
            CREATE TABLE employee (id int, login text); INSERT INTO employee VALUES (1, 'clerk'), (2, 'boss');
            CREATE TABLE payslip (id int, account text); INSERT INTO payslip VALUES (1, 'hers'), (2, 'secret');
            ALTER TABLE employee ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON employee USING (login = current_user);
            ALTER TABLE payslip ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON payslip USING ({condition});
            GRANT SELECT ON employee, payslip TO clerk""")
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute("ALTER TABLE payslip DROP account")
        db.execute(gain)
        got[name] = rig.attempt(clerk, "TABLE payslip")
        clerk.execute("ROLLBACK")
if "secret" in str(got["control"]):
    rig.undecided(f"the control gave {got['control']}")
rig.verdict("secret" in str(got), f"the clerk read {got}")
