"""At cluster version 4, a materialized view that PUBLIC may read is moved to a closed schema and dropped.
A role that the move had shut out then reads its past, also once the version is raised.

Promise: docs/undo.md: "A role that has lost SELECT cannot read the past either".
Cause: below version 5 the timeline keeps the last schema only of tables, since coordinators of two builds must reach the same state.
Control: the read is refused between the move and the DROP.
"""

import _unraised
import rig

with _unraised.Cluster() as cluster:
    db, clerk = cluster.connect(), cluster.connect()
    db.execute("CREATE ROLE outsider; CREATE SCHEMA vault; CREATE TABLE card AS SELECT '4111' AS number")
    db.execute("CREATE MATERIALIZED VIEW cards AS TABLE card; GRANT SELECT ON cards TO PUBLIC")
    db.execute("SELECT ledgerline.keep_snapshot('while_open')")
    clerk.execute("SET ROLE outsider; SET ledgerline.as_of = 'while_open'")
    db.execute("ALTER MATERIALIZED VIEW cards SET SCHEMA vault")
    if (control := rig.attempt(clerk, "TABLE cards")) != "42501":
        rig.undecided(f"the control gave {control}")
    db.execute("DROP MATERIALIZED VIEW vault.cards")
    before = rig.attempt(clerk, "TABLE cards")
    cluster.raise_version()
    after = rig.attempt(clerk, "TABLE cards")
    rig.verdict([("4111",)] in (before, after), f"the role saw {before} at version 4, and {after} once that was raised")
