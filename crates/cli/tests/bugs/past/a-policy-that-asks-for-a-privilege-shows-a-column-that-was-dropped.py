"""A policy opens every row to whoever has some privilege, attribute or membership. The owner drops the column `salary`, and only then gives the clerk that.
She reads everyone's salary as of a moment before, and in a REPEATABLE READ transaction that she had open, though no committed state ever let her.

Promise: docs/undo.md: a moment with a column that has since been lost is not reached by "a role whose policies may since have come to show more".
Cause: `may_see_more_rows` in crates/model/src/catalog/drift.rs compares only the conditions and the inherited roles, but these functions answer by today's rights.
Control: a wider policy is refused.
"""

import rig

CASES = {
    "control": ("false", "ALTER POLICY own ON control USING (true)"),
    "by_privilege": ("has_table_privilege('directory', 'SELECT')", "GRANT SELECT ON directory TO clerk"),
    "by_attribute": ("(SELECT rolcreatedb FROM pg_roles WHERE rolname = current_user)", "ALTER ROLE clerk CREATEDB"),
    "by_membership": ("pg_has_role('readers', 'MEMBER')", "GRANT readers TO clerk"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk NOINHERIT; CREATE ROLE readers; CREATE TABLE directory (id int)")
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
