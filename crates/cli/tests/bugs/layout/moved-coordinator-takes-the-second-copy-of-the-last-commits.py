"""One standby's disk is slow, so the last commits are on the leader and on the other standby. That other one is moved, and the leader's machine is lost
before the new process has copied the log. Only one disk is gone, so the commits must survive. Instead, once an empty machine had taken its place,
every statement was refused: "the coordinators' log has lost commits". To wait for the slow standby is right, and so is to refuse the move.
"""

import shutil
import signal
import subprocess

import _moves
import _tracing
import rig

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE t (i int)")
    cluster.heal()
    leader = cluster.processes(role="coordinator")[0]["host"]
    moved, slow = cluster.processes(role="standby")
    session = cluster.connect(on=leader)
    victims = cluster.processes(host=leader)
    # The new process cannot start until this goes on.
    starter = cluster.processes(host="h3", role="host")
    cluster.signal(starter, signal.SIGSTOP)
    disk = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=2s", f"--attach={slow['pid']}"])
    _tracing.await_tracer(slow)
    for _ in range(5):
        session.execute("INSERT INTO t SELECT generate_series(1, 100)")
    answer = rig.attempt(session, f"SELECT gp_move_coordinator('{moved['host']}', 'h3')")
    cluster.signal(victims)
    _moves.await_exit(victims)
    disk.kill()
    shutil.rmtree(cluster.dir / leader)
    cluster.signal(starter, signal.SIGCONT)

    cluster.command("up", "--detach")  # An empty machine takes its place.
    got = _moves.await_rows(cluster, "SELECT count(*) FROM t")
    status = cluster.status()
    rig.verdict(got != [(500,)], f"the move gave {answer}; 500 rows were committed, and the count is {got}; status says: {status.get('error') or status.get('waiting')}")
