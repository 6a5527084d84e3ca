"""The standby that stays dies while the other is being moved, and the leader and the old process commit the move. Then both of their coordinators' folders are lost.

The third log has every commit that a client made. `status` must say what the coordinators wait for, and an operator must be able to accept that log. They waited for ever.
"""

import shutil
import threading

import _moves
import rig
from _hosts import start
from _lost_logs import PATIENCE, await_status, stop

points = rig.PausePoints()
with rig.Cluster(hosts=5, segments_per_host=1, env=points.env) as cluster:
    cluster.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    cluster.heal()
    [leader], (moved, staying) = cluster.processes(role="coordinator"), cluster.processes(role="standby")
    of_leader, of_moved, of_staying = (cluster.processes(host=it["host"]) for it in (leader, moved, staying))
    move = f"SELECT gp_move_coordinator('{moved['host']}', 'h3')"
    with points.holding("layout") as await_arrival:
        threading.Thread(target=rig.attempt, args=(cluster.connect(on=leader["host"]), move), daemon=True).start()
        await_arrival()
        stop(cluster, of_staying)
    if not rig.processes.wait_for((cluster.dir / "h3/layout").exists, PATIENCE):
        rig.undecided("the move was not committed")
    stop(cluster, of_leader + of_moved)
    for lost in (leader, moved):
        shutil.rmtree(lost["dir"])
    start(cluster, "h0", "h1", "h2")
    if not await_status(cluster, "--accept-loss"):
        rig.verdict(True, f"status names no way out: {cluster.command('status').stdout}")
    accepted = cluster.command("declare-lost", "--accept-loss")
    count = _moves.await_rows(cluster, "SELECT count(*) FROM t", PATIENCE)
    rig.verdict(count != [(100,)] or not cluster.heal(), f"once the loss is accepted ({accepted.stdout}{accepted.stderr}), the count gives {count}")
