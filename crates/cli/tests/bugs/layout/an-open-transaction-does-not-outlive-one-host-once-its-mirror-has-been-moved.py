"""An open transaction is rolled back by the loss of one host, if the operator had earlier moved the mirror of a segment that it wrote to.

The move has ended, `rebalance` has returned and `status` says healthy. The host's loss is the first failure, and it has no coordinator.

Promise: docs/promise-list.md: "An open transaction, and a COPY, outlast the loss of one host other than their own coordinator's."
Cause: a new mirror gets a transaction's unprepared work only with its next statement on that segment (`Store::work_update` in
crates/storage/src/committing.rs). A planned move drops the old mirror without waiting for that.
Control: without the move, the COMMIT succeeds.
"""

import rig


def commit_after_loss(moves_mirror):
    with rig.Cluster(segments_per_host=1) as cluster, cluster.connect() as writer, cluster.connect() as operator:
        writer.execute("CREATE TABLE parcel (id int)")
        if not cluster.heal():
            rig.undecided("the cluster is not healthy")
        segment = cluster.processes(role="primary", host="h3")[0]["segment"]
        writer.execute("BEGIN; INSERT INTO parcel SELECT generate_series(1, 100)")
        if moves_mirror:
            old = cluster.processes(role="mirror", segment=segment)[0]["host"]
            operator.execute("SELECT gp_move_home(%s, %s, %s)", (segment, old, "h1" if old == "h0" else "h0"))
            if cluster.command("rebalance", "--timeout", "60").returncode or not cluster.heal():
                rig.undecided("the move did not end")
        cluster.signal(cluster.processes(host="h3"))
        return rig.attempt(writer, "COMMIT")


if (control := commit_after_loss(moves_mirror=False)) != "COMMIT":
    rig.undecided(f"the control gave {control}")
outcome = commit_after_loss(moves_mirror=True)
rig.verdict(outcome != "COMMIT", f"the COMMIT gave {outcome}")
