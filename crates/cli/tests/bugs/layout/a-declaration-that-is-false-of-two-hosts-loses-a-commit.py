"""A standby moves while both the leader and the host that it left are silent, and joins once they are falsely declared lost. It helps to commit.
Then its disk is wiped, the third dies, and the silent two return.

The wiped one should wait for the third, which alone has the commit. Instead neither of the two had heard of the first process, so the second joined on their word.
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
    old_host = cluster.processes(host=moved["host"], role="host")
    starter = cluster.processes(host="h3", role="host")
    cluster.signal(starter, signal.SIGSTOP)
    move = f"SELECT gp_move_coordinator('{moved['host']}', 'h3')"
    threading.Thread(target=rig.attempt, args=(cluster.connect(on=lost["host"]), move), daemon=True).start()
    _moves.await_exit([moved])
    # The old host makes its report as it logs this.
    processes.wait_for(lambda: "stopped coordinator" in (cluster.dir / moved["host"] / "logs/host.log").read_text(), 60)
    silent = [lost, *old_host]
    cluster.signal(silent, signal.SIGSTOP)
    cluster.signal(starter, signal.SIGCONT)
    flags = []

    def is_declared():
        done = cluster.command("declare-lost", "--host", lost["host"], *flags)
        if "--old-hosts-too" in done.stderr:
            flags.append("--old-hosts-too")
        return done.returncode == 0

    if not processes.wait_for(is_declared, 90):
        rig.undecided("the declaration failed")
    # The new leader waits for every host to vouch for its log.
    processes.wait_for(lambda: cluster.command("declare-lost", "--host", moved["host"]).returncode == 0, 90)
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
    cluster.signal([*silent, *starter], signal.SIGCONT)
    processes.wait_for(lambda: "copying the log" in log.read_text() or "waiting for the coordinator" in log.read_text(), 60)
    has_joined = "copying the log" in log.read_text()
    if has_joined:
        _moves.await_rows(cluster, "SELECT 1", 10)
    cluster.command("up", "--detach")
    got = _moves.await_rows(cluster, "TABLE confirmed")
    rig.verdict(not flags or has_joined or got != [(1,)], f"the declaration needed {flags}; it {'joined without' if has_joined else 'waited for'} the third, and the view then gave {got}")
