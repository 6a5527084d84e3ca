"""One coordinator's host is down for a while, and the other two commit. Their disks are then lost and replaced, and all three start.

The cluster must wait and say why, until an operator accepts the loss. Instead the two empty coordinators took the short log, and old rows were served.
"""

import shutil

import rig
from _hosts import ask, start
from _lost_logs import PATIENCE, stop_hosts

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE invoice AS SELECT id, 'open' AS state FROM generate_series(1, 30) id DISTRIBUTED BY (id)")
    [(key,)] = rig.attempt(db, "SELECT min(id) FROM invoice WHERE gp_segment_id = 2")
    cluster.heal()
    stop_hosts(cluster, "h2")
    if ask(cluster, "UPDATE invoice SET state = 'paid'", PATIENCE) != "UPDATE 30":
        rig.undecided("the update was not committed")
    stop_hosts(cluster, "h0", "h1")
    for host in ("h0", "h1"):
        shutil.rmtree(cluster.dir / host)
    start(cluster, "h0", "h1", "h2")
    status = rig.processes.wait_for(lambda: (now := cluster.status()).get("error", now["term"]) and now, PATIENCE, every=0.5)
    read = f"SELECT state FROM invoice WHERE id = {key}"
    if "lost their logs" not in status.get("error", "") or isinstance(ask(cluster, read, 0), list):
        rig.verdict(True, f"an invoice that was confirmed as paid reads {ask(cluster, read)}, and status gives the error {status.get('error')}")
    accepted = cluster.command("declare-lost", "--accept-loss")
    tables = ask(cluster, "SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'", PATIENCE)
    rig.verdict(tables != [("invoice",)], f"once the loss is accepted ({accepted.stdout}{accepted.stderr}), the tables are {tables}")
