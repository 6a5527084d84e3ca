"""For the reproductions in which coordinators lose their logs, in a cluster that `up` made."""

import signal

import _moves
import rig
from _hosts import ask, start

PATIENCE = 120


def stop(cluster, victims):
    """All at one instant."""
    cluster.signal(victims, signal.SIGSTOP)
    cluster.signal(victims)
    _moves.await_exit(victims, PATIENCE)


def stop_hosts(cluster, *hosts):
    stop(cluster, [process for process in cluster.processes() if process["host"] in hosts])


def await_status(cluster, text):
    """Returns whether `status` came to say so, before the cluster took writes."""
    has_settled = rig.processes.wait_for(lambda: text in str(status := cluster.status()) or status["takes_writes"], PATIENCE, every=0.5)
    return bool(has_settled) and not cluster.status()["takes_writes"]


def leave_h0_the_only_whole_log(cluster):
    """Of 200 payments, h2's log has the first 100, and h1's is damaged. Those two are left running, and h0 is down."""
    cluster.connect().execute("CREATE TABLE payment AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    cluster.heal()
    stop_hosts(cluster, "h2")
    if ask(cluster, "CREATE OR REPLACE VIEW all_paid AS TABLE payment UNION ALL SELECT generate_series(101, 200)", PATIENCE) != "CREATE VIEW":
        rig.undecided("the payments were not committed")
    stop_hosts(cluster, "h0", "h1")
    log = cluster.dir / "h1/coordinator-1/raft.redb"
    log.write_bytes(bytes(log.stat().st_size))
    start(cluster, "h1", "h2")
    waiter = cluster.dir / "h1/logs/coordinator-1.log"
    if not rig.processes.wait_for(lambda: "waiting for the coordinator on h0" in waiter.read_text().partition("the log is damaged")[2], PATIENCE):
        rig.undecided("the damaged coordinator does not wait")
