"""A role reads the past of a materialized view that was dropped from a closed schema, and a table's once an open schema has that name.

Promise: docs/undo.md: "A role that has lost SELECT cannot read the past either".
Cause: the timeline kept the last schema only of tables, and only by name.
Control: both are refused between the move and the DROP.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE clerk; CREATE SCHEMA vault; CREATE TABLE card AS SELECT '4111' AS number")
    db.execute("CREATE MATERIALIZED VIEW report AS TABLE card; GRANT SELECT ON card, report TO PUBLIC")
    (moment,) = db.execute("SELECT now()::text").fetchone()
    clerk.execute(f"SET ROLE clerk; SET ledgerline.as_of = '{moment}'")
    db.execute("ALTER TABLE card SET SCHEMA vault; ALTER MATERIALIZED VIEW report SET SCHEMA vault")
    if [rig.attempt(clerk, f"TABLE {name}") for name in ("card", "report")] != ["42501"] * 2:
        rig.undecided("the control fails")
    db.execute("DROP SCHEMA vault CASCADE")
    db.execute("CREATE SCHEMA vault AUTHORIZATION clerk")
    seen = [rig.attempt(clerk, f"TABLE {name}") for name in ("card", "report")]
    rig.verdict(seen != ["42501"] * 2, f"the clerk saw {seen}")
