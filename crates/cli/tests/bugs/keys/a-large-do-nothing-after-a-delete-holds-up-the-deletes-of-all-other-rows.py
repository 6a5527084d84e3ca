"""A transaction deletes one row, and then runs a large ON CONFLICT DO NOTHING. Until it ends, nobody can delete any other row of the table.

Promise: docs/locks.md: "UPDATE, DELETE, MERGE, INSERT and ON CONFLICT run at once on different rows of one table".
Cause: crates/session/src/session/proposed_keys.rs, `await_marks`, takes the mark of freed keys in `Share` mode, only to wait, and releases it.
But the leader releases rows by the first batch that asked for them, whatever the mode (crates/coordinator/src/locks/rows.rs, `add` and
`remove_after`). The DELETE had taken that mark in `Append` mode, so `Share` stays, and every other DELETE waits for it.
Control: without the first DELETE, the other session's goes on.
"""

import rig


def delete_beside(cluster, first):
    with cluster.connect() as loader, cluster.connect() as other:
        loader.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (-2), (-1), (1)")
        loader.execute(f"BEGIN; {first}")
        loader.execute("INSERT INTO job SELECT generate_series(1, 20000) ON CONFLICT DO NOTHING")
        other.execute("SET lock_timeout = '3s'")
        outcome = rig.attempt(other, "DELETE FROM job WHERE id = -2")
        loader.execute("COMMIT")
        return outcome


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if (control := delete_beside(cluster, "SELECT")) != "DELETE 1":
        rig.undecided(f"the control gave {control}")
    outcome = delete_beside(cluster, "DELETE FROM job WHERE id = -1")
    rig.verdict(outcome != "DELETE 1", f"the DELETE of another row gave {outcome}")
