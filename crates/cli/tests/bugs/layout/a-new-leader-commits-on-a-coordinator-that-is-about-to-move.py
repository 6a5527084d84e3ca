"""A standby's move is in the log, but no host has acted on it, when another leader is elected. The standby that stays then stalls. A commit must wait
for it. Instead the new leader counted the process that was about to be given up, which left the commit on one disk.
"""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import _moves
import rig

HOSTS = ["h0", "h1", "h2", "h3"]
GAVE_UP = "so the one that moves counts again"


def latest_election(cluster):
    """The term, and the host that leads it."""
    return max((int(term), f"h{winner}") for winner, term in re.findall(r"coordinator (\d) leads term (\d+)", cluster.logs()))


def await_session(cluster, seconds=120):
    """The election of a leader that serves, and a session on it."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        election = latest_election(cluster)
        try:
            session = cluster.connect(on=election[1])
            session.execute("SELECT count(*) FROM t")
            if latest_election(cluster) == election:
                return election, session
        except rig.psycopg.Error:
            time.sleep(0.1)
    rig.undecided("no leader serves")


def depose(cluster, process, election, seconds=120):
    cluster.signal([process], signal.SIGSTOP)
    deadline = time.monotonic() + seconds
    while latest_election(cluster) == election and time.monotonic() < deadline:
        time.sleep(0.05)
    cluster.signal([process], signal.SIGCONT)


with rig.Cluster(segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE t (i int)")
    cluster.heal()
    processes = {it["host"]: it for it in cluster.processes() if it["role"] in ("coordinator", "standby")}
    # A host acts on a layout only once it has stored it, which it cannot while a folder has the name of its draft.
    obstacles = [cluster.dir / host / "layout.new" for host in HOSTS]
    for obstacle in obstacles:
        obstacle.mkdir()

    election, session = await_session(cluster)
    moved = min(processes.keys() - {election[1]})
    answer = rig.attempt(session, f"SELECT gp_move_coordinator('{moved}', 'h3')")
    if answer != [(True,)]:
        rig.undecided(f"the move gave {answer}")

    # A new leader does not wait for ever, and the one that moves may win a later election.
    for _ in range(5):
        times_given_up = cluster.logs().count(GAVE_UP)
        depose(cluster, processes[election[1]], election)
        last_election, (election, session) = election, await_session(cluster)
        if election != last_election and election[1] != moved and cluster.logs().count(GAVE_UP) == times_given_up:
            break
    else:
        rig.undecided("no leader was elected while both that stay were running")

    staying = [process for host, process in processes.items() if host not in (moved, election[1])]
    cluster.signal(staying, signal.SIGSTOP)
    insert = ThreadPoolExecutor().submit(rig.attempt, session, "INSERT INTO t VALUES (1)")
    is_early = bool(wait([insert], timeout=5).done) and insert.result() == "INSERT 0 1" and latest_election(cluster) == election
    cluster.signal(staying, signal.SIGCONT)
    tag = insert.result()

    for obstacle in obstacles:
        obstacle.rmdir()
    _moves.await_exit([processes[moved]])
    got = _moves.await_rows(cluster, "SELECT count(*) FROM t")
    is_kept = got == [(1,)] or (got == [(0,)] and tag != "INSERT 0 1")
    rig.verdict(is_early or not is_kept, f"the insert gave {tag}, {'before' if is_early else 'after'} the standby that stays went on; the count is {got}")
