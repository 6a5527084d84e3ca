"""At cluster version 4, a materialized view that PUBLIC may read is moved to a closed schema and dropped.
A role that the move had shut out then reads its past.

Promise: docs/undo.md: "A role that has lost SELECT cannot read the past either".
Cause: below version 5 the timeline keeps the last schema only of tables, since coordinators of two builds must reach the same state.
Control: the read of one that was moved and not dropped is refused.
"""

import _migrated
import rig

with _migrated.Cluster() as cluster:
    clerk = cluster.connect()
    clerk.execute("SET ROLE outsider; SET ledgerline.as_of = 'while_open'")
    if (control := rig.attempt(clerk, "TABLE moved_cards")) != "42501":
        rig.undecided(f"the control gave {control}")
    seen = rig.attempt(clerk, "TABLE cards")
    rig.verdict(seen != "42501", f"the role saw {seen}")
