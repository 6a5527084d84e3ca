"""A transaction calls `drop_snapshot` for its role's own snapshot, and stays open. That snapshot is dropped by another session, and another role
keeps one of the same name. The first transaction's COMMIT then destroys the other role's snapshot, which it has no right to drop.

Promise: docs/undo.md: a snapshot is kept until it is dropped, and only "its owner" may drop it.
Cause: `drop_snapshot` in crates/session/src/system_views/history.rs checks the owner when it is called. `TimelineChange::DropSnapshot`, which is
logged at COMMIT, has only the name.
Control: with CONTROL=1 the transaction commits before the other role keeps its snapshot, which then stays.
"""

import os

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    owner, early, other = cluster.connect(), cluster.connect(), cluster.connect()
    owner.execute("CREATE ROLE analyst; GRANT CREATE ON DATABASE ledgerline TO analyst")
    for session in early, other:
        session.execute("SET SESSION AUTHORIZATION analyst")
    other.execute("SELECT ledgerline.keep_snapshot('december')")
    early.execute("BEGIN")
    early.execute("SELECT ledgerline.drop_snapshot('december')")
    other.execute("SET lock_timeout = '5s'")
    rig.attempt(other, "SELECT ledgerline.drop_snapshot('december')")
    if "CONTROL" in os.environ:
        rig.attempt(early, "COMMIT")
    kept = rig.attempt(owner, "SELECT ledgerline.keep_snapshot('december')")
    outcome = rig.attempt(early, "COMMIT")
    left = rig.attempt(owner, "SELECT name, owner FROM gp_snapshots")
    rig.verdict(kept == [(True,)] and not left, f"the superuser's call gave {kept}, the analyst's COMMIT {outcome}, and the snapshots are {left}")
