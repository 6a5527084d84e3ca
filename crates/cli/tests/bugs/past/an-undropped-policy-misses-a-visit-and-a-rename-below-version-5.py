"""Below cluster version 5, a table is dropped whose policy reads a column of another. That one is attached to a table with another order of columns, and detached.
UNDROP gives 42703, with the hint to rename the column. After that rename it succeeds, and the policy shows a role rows that it was never allowed. No names were swapped.

Promise: docs/undo.md: policies "go on using" what they used.
Cause: `likely_column` in crates/model/src/catalog/table_copy.rs goes by the number if no column has the old name, even if that number now bears another old column's name.
Control: the rename alone.
"""

import _migrated
import rig

with _migrated.Cluster() as cluster:
    if (control := cluster.seen_after_undrop("renamed")) != [(1,)]:
        rig.undecided(f"the control gave {control}")
    seen = cluster.seen_after_undrop("attached_and_renamed")
    rig.verdict(seen not in (control, "42703"), f"the role, which may see only row 1, got {seen}")
