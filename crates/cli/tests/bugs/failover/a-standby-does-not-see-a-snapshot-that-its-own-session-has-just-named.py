"""On a standby, the statement after `keep_snapshot` must find that snapshot, and the one after `drop_snapshot` must not.

Neither takes a commit number, and a standby waited only until its log had the leader's last commit.
"""

import rig

ROUNDS = 100
LISTED = "SELECT count(*) FROM gp_snapshots WHERE name = %s"


def stale_answers(connection, prefix):
    found = []
    for rounds in range(ROUNDS):
        name = f"{prefix}_{rounds}"
        connection.execute(f"SELECT ledgerline.keep_snapshot('{name}')")
        if rounds % 2:
            if connection.execute(LISTED, [name]).fetchone() != (1,):
                found.append("gp_snapshots lacks a snapshot that was just kept")
        elif (rows := rig.attempt(connection, f"SELECT amount FROM payment FOR SYSTEM_TIME AS OF '{name}'")) != [(7,)]:
            found.append(f"reading a snapshot that was just kept gives {rows}")
        # A commit brings every coordinator up to date.
        connection.execute("INSERT INTO other VALUES (1)")
        connection.execute(f"SELECT ledgerline.drop_snapshot('{name}')")
        if connection.execute(LISTED, [name]).fetchone() != (0,):
            found.append("gp_snapshots lists a snapshot that was just dropped")
    return found


with rig.Cluster(segments_per_host=1) as cluster:
    if not cluster.heal():
        rig.undecided("the cluster is not healthy")
    leader = cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    leader.execute("CREATE TABLE payment (amount int); INSERT INTO payment VALUES (7); CREATE TABLE other (i int)")
    found = [it for standby in cluster.processes(role="standby") for it in stale_answers(cluster.connect(on=standby["host"]), standby["host"])]
    rig.verdict(found, f"{len(found)} stale answers in {ROUNDS} rounds on each standby: {sorted(set(found))}")
