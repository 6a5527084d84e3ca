"""A policy says `tenant = current_tenant()`. A REPEATABLE READ reader gets 40001 once any other table has been truncated, altered or dropped,
though no right, policy or function has changed, nor anything that she reads.

Promise: a transaction that only reads is not failed by work on other tables, as in PostgreSQL and in release 0.3.0.
Cause: `may_ask_for_rights` in crates/model/src/catalog/drift.rs takes every call for a new right, even if all rights are as they were,
and `has_changed` then asks whether anything at all has changed.
Control: the same policy without the function.
"""

import rig

CONDITIONS = {"control": "tenant = current_setting('app.tenant')::int", "by_function": "tenant = current_tenant()"}
CHANGES = ["TRUNCATE staging", "ALTER TABLE staging ADD n int", "DROP TABLE staging"]

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE USER clerk")
    db.execute("CREATE FUNCTION current_tenant() RETURNS int STABLE LANGUAGE sql AS $$SELECT current_setting('app.tenant')::int$$")
    clerk = cluster.connect(user="clerk")
    clerk.execute("SET app.tenant = 1")
    seen = {table: [] for table in CONDITIONS}
    for table, condition in CONDITIONS.items():
        db.execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 2) AS tenant; GRANT SELECT ON {table} TO clerk")
        db.execute(f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON {table} USING ({condition})")
        db.execute("CREATE TABLE staging AS SELECT 1 AS id")
        for change in CHANGES:
            clerk.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class")
            db.execute(change)
            seen[table].append(rig.attempt(clerk, f"TABLE {table}"))
            clerk.execute("ROLLBACK")
    if seen["control"] != [[(1,)]] * len(CHANGES):
        rig.undecided(f"the control fails: {seen}")
    rig.verdict(seen["by_function"] != seen["control"], f"the reader got {seen}")
