"""A view is made to mask a column. Only then does the table beneath its inner view show the owner more rows. An old transaction reads those unmasked.

Promise: docs/security.md: a right that is newer than a snapshot gives 40001 if what it leads to has been changed.
Cause: `Drift::check_owner` looks for gains only on the relations that the changed view names itself.
Control: the view reads the table directly.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; CREATE USER keeper")
    clerk = cluster.connect(user="clerk")

    def read_through(source):
        db.execute(f"""DROP TABLE IF EXISTS payslip CASCADE;
            CREATE TABLE payslip (id int, account text); INSERT INTO payslip VALUES (1, 'hers'), (2, 'secret'); GRANT SELECT ON payslip TO keeper;
            ALTER TABLE payslip ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON payslip USING (id = 1);
            CREATE VIEW base AS TABLE payslip; ALTER VIEW base OWNER TO keeper;
            CREATE VIEW report AS TABLE {source}; ALTER VIEW report OWNER TO keeper; GRANT SELECT ON report TO clerk""")
        clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"CREATE OR REPLACE VIEW report AS SELECT id, text '***' AS account FROM {source}")
        db.execute("ALTER POLICY few ON payslip USING (true)")
        rows = rig.attempt(clerk, "TABLE report")
        clerk.execute("ROLLBACK")
        return rows

    control, got = read_through("payslip"), read_through("base")
if "secret" in str(control):
    rig.undecided(f"the control gave {control}")
rig.verdict("secret" in str(got), f"the clerk read {got}")
