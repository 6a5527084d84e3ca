"""A role reads the past of a dropped relation that had been hidden from it: a table with a grant to PUBLIC that was moved to a closed schema,
and a materialized view that was made anew over a view that masks.

Promise: docs/undo.md: "A role that has lost SELECT cannot read the past either", and "Where today's rights cannot be told, the read fails with 42501".
Cause: `Drift::check_right` in crates/model/src/catalog/drift.rs knows a table's later schema only while the table exists.
`check_last_grant` in past_rights.rs compares the terms of two queries, but not the relations for which those stand.
Control: the table's past is refused between the move and the DROP.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE SCHEMA vault; CREATE TABLE card AS SELECT '4111' AS number")
    db.execute("CREATE TABLE moved AS TABLE card; GRANT SELECT ON moved TO PUBLIC")
    db.execute("CREATE VIEW masked AS SELECT '****' AS number FROM card")
    make = "CREATE MATERIALIZED VIEW report AS SELECT number FROM {}; GRANT SELECT ON report TO clerk"
    db.execute(make.format("card"))
    moment = db.execute("SELECT now()::text").fetchone()[0]
    clerk.execute("SET ROLE clerk")

    def past_of(name):
        return rig.attempt(clerk, f"SELECT number FROM {name} FOR SYSTEM_TIME AS OF '{moment}'")

    db.execute("ALTER TABLE moved SET SCHEMA vault")
    if past_of("moved") != "42501":
        rig.undecided("the control fails")
    db.execute(f"DROP TABLE vault.moved; DROP MATERIALIZED VIEW report; {make.format('masked')}")
    seen = {name: past_of(name) for name in ("moved", "report")}
    rig.verdict([("4111",)] in seen.values(), f"the clerk saw {seen}")
