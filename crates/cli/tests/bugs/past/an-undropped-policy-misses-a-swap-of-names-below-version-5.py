"""Below cluster version 5, a table is dropped whose policy reads a column of another, and two columns of that one swap names. UNDROP gives 42703.
If an ATTACH there has then swapped their numbers too, UNDROP succeeds, and the policy shows a role rows that it was never allowed.

Promise: docs/undo.md: policies "go on using" what they used.
Cause: the catalog of version 4 has no place for the record of a renumbering. A table that has kept its storage has had none, and any other is refused.
Control: a rename alone.
"""

import _migrated
import rig

with _migrated.Cluster() as cluster:
    if (control := cluster.seen_after_undrop("renamed")) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    seen = [cluster.seen_after_undrop(schema) for schema in ("swapped", "swapped_and_attached")]
    rig.verdict(seen[0] != control or seen[1] not in (control, "42703"), f"the role, which may see only row 1, got {seen}")
