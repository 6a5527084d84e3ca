"""Only the leader and the old process of a standby that is moving have the last commits. All three coordinators' hosts stop, and the leader's never returns.

While the old host is down too, the declaration must not let the other two go on with a short log. Once it has started again, they should take the log from its folder,
and serve every commit. Instead they joined at once, and the commits were gone.
The standby that stays is given back an earlier log, which stands for its having died in the middle of the move.
"""

import shutil
import signal
import subprocess
from pathlib import Path

import _moves
import rig
from rig import processes

JOINED = "joined the other coordinators"

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.heal()
    commands = {it["host"]: Path(f"/proc/{it['pid']}/cmdline").read_text().split("\0")[:-1] for it in cluster.processes(role="host")}
    leader = cluster.processes(role="coordinator")[0]
    moved, staying = cluster.processes(role="standby")
    old_hosts = [it for it in cluster.processes() if it["host"] != "h3"]

    def log_of(host):
        return "".join(path.read_text() for path in cluster.dir.glob(f"{host}/logs/coordinator-?.log"))

    def start(host):
        subprocess.Popen(commands[host], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    [file] = cluster.dir.glob(f"{staying['host']}/coordinator-?/raft.redb")
    cluster.signal([staying], signal.SIGSTOP)
    processes.wait_for(lambda: rig.has_stopped(staying), 60)
    shutil.copy(file, cluster.dir / "earlier-log")
    cluster.signal([staying], signal.SIGCONT)

    # A host acts on a layout only once it has stored it, which it cannot while a folder has the name of its draft.
    obstacles = [cluster.dir / host / "layout.new" for host in ("h0", "h1", "h2")]
    for obstacle in obstacles:
        obstacle.mkdir()
    session = cluster.connect(on=leader["host"])
    session.execute(f"SELECT gp_move_coordinator('{moved['host']}', 'h3')")
    session.execute("CREATE VIEW confirmed AS SELECT 1")
    processes.wait_for(lambda: log_of("h3"), 60)
    # A coordinator that restarts copies the most recent log.
    cluster.signal([moved])
    if not processes.wait_for(lambda: log_of(moved["host"]).count(JOINED) > 1, 60):
        rig.undecided("the old process did not restart")
    cluster.signal([it for it in old_hosts if it["role"] == "host"])
    _moves.await_exit(old_hosts)
    shutil.copy(cluster.dir / "earlier-log", file)
    for obstacle in obstacles:
        obstacle.rmdir()

    start(staying["host"])
    if not processes.wait_for(lambda: cluster.command("declare-lost", "--host", leader["host"], "--old-hosts-too").returncode == 0, 90):
        rig.undecided("the declaration failed")
    processes.wait_for(lambda: JOINED in log_of("h3") or "waiting for a log" in log_of("h3"), 90)
    if JOINED in log_of("h3"):
        rig.verdict(True, "the moved coordinator joined without the last commits")
    start(moved["host"])
    got = _moves.await_rows(cluster, "TABLE confirmed", 120)
    rig.verdict(got != [(1,)], f"with the old host back, the view gave {got}")
