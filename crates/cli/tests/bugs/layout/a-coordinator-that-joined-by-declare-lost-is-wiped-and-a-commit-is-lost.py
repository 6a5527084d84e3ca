"""A standby moves while the leader is silent, and joins once that is declared lost. It helps to commit. Then its disk is wiped, the third dies, and the "lost" one returns.

The wiped one should wait for the third, which alone has the commit. Instead the returned one and the old host both took it for the first process since the move, so it joined
with a log that lacked the commit, and that log overwrote the third's.
"""

import shutil
import signal
import threading

import _moves
import rig
from rig import processes

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    lost = cluster.processes(role="coordinator")[0]
    moved, third = cluster.processes(role="standby")
    thirds_host = cluster.processes(host=third["host"])
    starter = cluster.processes(host="h3", role="host")
    cluster.signal(starter, signal.SIGSTOP)
    move = f"SELECT gp_move_coordinator('{moved['host']}', 'h3')"
    threading.Thread(target=rig.attempt, args=(cluster.connect(on=lost["host"]), move), daemon=True).start()
    _moves.await_exit([moved])
    cluster.signal([lost], signal.SIGSTOP)
    cluster.signal(starter, signal.SIGCONT)
    if not processes.wait_for(lambda: cluster.command("declare-lost", "--host", lost["host"]).returncode == 0, 90):
        rig.undecided("the declaration failed")
    _moves.await_rows(cluster, "SELECT 1; CREATE OR REPLACE VIEW confirmed AS SELECT 1")
    if _moves.await_rows(cluster, "TABLE confirmed") != [(1,)]:
        rig.undecided("the two did not commit")

    [joined] = [it for it in cluster.processes(host="h3", segment=None) if it["role"] != "host"]
    [folder] = cluster.dir.glob("h3/coordinator-?")
    log = cluster.dir / f"h3/logs/{folder.name}.log"
    cluster.signal(starter, signal.SIGSTOP)
    cluster.signal([joined, *thirds_host])
    _moves.await_exit([joined, *thirds_host])
    shutil.rmtree(folder)
    log.write_text("")
    cluster.signal([lost, *starter], signal.SIGCONT)
    processes.wait_for(lambda: "copying the log" in log.read_text() or "waiting for the coordinator" in log.read_text(), 60)
    has_joined = "copying the log" in log.read_text()
    if has_joined:
        _moves.await_rows(cluster, "SELECT 1", 10)
    cluster.command("up", "--detach")
    got = _moves.await_rows(cluster, "TABLE confirmed")
    rig.verdict(has_joined or got != [(1,)], f"it {'joined without' if has_joined else 'waited for'} the third, and the view then gave {got}")
