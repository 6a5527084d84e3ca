"""The audit of CREATE ROLE staff ROLE ann says that ann is in `unknown (OID=...)`.

Promise: docs/history.md: `objects` has the rights as they became, such as `ann in {staff*}`.
Cause: `objects_of` in crates/session/src/session/audit.rs looks the group up in the catalog from before the statement.
Control: a GRANT of a role that exists is named.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    for sql in ("CREATE ROLE ann", "CREATE ROLE bob", "CREATE ROLE staff ROLE ann", "GRANT staff TO bob"):
        db.execute(sql)
    items = [item for (item,) in db.execute("SELECT unnest(objects) FROM gp_audit_log")]
    if "bob in {staff}" not in items:
        rig.undecided("the control fails")
    rig.verdict("ann in {staff}" not in items, f"the audit has {items}")
