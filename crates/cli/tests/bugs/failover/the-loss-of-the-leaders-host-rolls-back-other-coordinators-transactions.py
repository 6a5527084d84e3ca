"""A session on a standby has written in an open transaction, and the leader's host is lost. The session lives on, but its COMMIT gets 40001.

Promise: docs/promise-list.md: "An open transaction, and a COPY, outlast the loss of one host other than their own coordinator's."
Cause: a transaction's locks were in its leader's memory only, and segments took every transaction of an earlier term to have ended.
Control: with CONTROL=1 the host that is lost has no coordinator, and the COMMIT succeeds.
"""

import os

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    writer = cluster.connect(on=standby)
    writer.execute("CREATE TABLE parcel (id int)")
    if not cluster.heal():
        rig.undecided("the cluster is not healthy")
    writer.execute("BEGIN; INSERT INTO parcel SELECT generate_series(1, 100)")
    cluster.signal(cluster.processes(host="h3" if "CONTROL" in os.environ else leader))
    outcome = rig.attempt(writer, "COMMIT")
    rig.verdict(outcome != "COMMIT", f"the COMMIT gave {outcome}")
