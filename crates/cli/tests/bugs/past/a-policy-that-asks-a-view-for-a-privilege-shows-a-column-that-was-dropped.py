"""A policy opens every row to whoever has a privilege, which it learns from a view or from current_schemas. The owner drops the column `salary`, and only
then grants that privilege. The clerk reads everyone's salary in a REPEATABLE READ transaction that she had open, and by current_schemas in the past too.

Promise: docs/undo.md: a moment with a column that has since been lost is not reached by "a role whose policies may since have come to show more".
Cause: `may_ask_for_rights` in crates/model/src/catalog/drift.rs goes by the prefixes of words in the policy's own text.
Control: a wider policy is refused.
"""

import rig

CASES = {
    "control": ("false", "ALTER POLICY own ON control USING (true)"),
    "by_view": ("(SELECT is_staff FROM me)", "GRANT SELECT ON directory TO clerk"),
    "by_schema": ("'hr' = ANY (current_schemas(false))", "GRANT USAGE ON SCHEMA hr TO clerk"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk; ALTER ROLE clerk SET search_path = public, hr; CREATE SCHEMA hr; CREATE TABLE directory (id int)")
    db.execute("CREATE VIEW me AS SELECT has_table_privilege('directory', 'SELECT') AS is_staff; GRANT SELECT ON me TO clerk")
    seen = {}
    for table, (condition, opening) in CASES.items():
        db.execute(f"CREATE TABLE {table} (login name, salary int); INSERT INTO {table} VALUES ('boss', 900); GRANT SELECT ON {table} TO clerk")
        db.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING (login = current_user OR {condition})")
        db.execute(f"SELECT ledgerline.keep_snapshot('{table}')")
        clerk, waiting = cluster.connect(user="clerk"), cluster.connect(user="clerk")
        query = f"SELECT salary FROM {table}"
        if rig.attempt(clerk, query) != []:
            rig.undecided("the row is not hidden")
        waiting.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
        db.execute(f"ALTER TABLE {table} DROP COLUMN salary")
        db.execute(opening)
        seen[table] = [rig.attempt(clerk, f"{query} FOR SYSTEM_TIME AS OF '{table}'"), rig.attempt(waiting, query)]
        waiting.close()
    if [(900,)] in seen["control"]:
        rig.undecided(f"the control fails: {seen}")
    rig.verdict(any([(900,)] in reads for reads in seen.values()), f"the past, and the open transaction, give {seen}")
