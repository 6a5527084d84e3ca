"""Jobs on all three coordinators take turns under one advisory lock: shared or not, and asked for alone, in a transaction or in a function.
Each also keeps a lock of its own throughout, and asks for its next turn at once. The leader is drained, then a standby, then the next leader.
Every drain should end, and no job should find another inside its turn.
"""

import threading
import time

import psycopg
import rig

HOSTS = ("h0", "h1", "h2")
WAYS = [
    (["SELECT pg_advisory_lock(7)"], "SELECT pg_advisory_unlock(7)"),
    (["BEGIN", "SELECT pg_advisory_lock(7)", "COMMIT"], "SELECT pg_advisory_unlock(7)"),
    (["SELECT take_turn()"], "SELECT pg_advisory_unlock(7)"),
    (["SELECT pg_advisory_lock_shared(7)"], "SELECT pg_advisory_unlock_shared(7)"),
    (["SELECT pg_advisory_lock_shared(7)"], "SELECT pg_advisory_unlock_shared(7)"),
    (["BEGIN", "SELECT pg_advisory_xact_lock(7)"], "COMMIT"),
]


def take_turns(job, begin, end):
    while not has_ended.is_set():
        try:
            with cluster.connect(on=HOSTS[job % 3]) as db:
                db.execute(f"SELECT pg_advisory_lock({100 + job})")
                while not has_ended.is_set():
                    for sql in begin:
                        db.execute(sql)
                    began = time.monotonic()
                    time.sleep(0.1)
                    ended = time.monotonic()
                    # Only a session that is still there is known to have had the lock all that time.
                    db.execute(end)
                    turns.append((began, ended, "shared" in end))
        except psycopg.OperationalError:
            time.sleep(0.2)


with rig.Cluster(segments_per_host=1) as cluster:
    has_ended, turns, stuck = threading.Event(), [], []
    cluster.connect().execute("CREATE FUNCTION take_turn() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(7); RETURN 1; END'")
    for job, way in enumerate(WAYS):
        threading.Thread(target=take_turns, args=[job, *way], daemon=True).start()
    for role in ("coordinator", "standby", "coordinator"):
        enough, deadline = len(turns) + 2 * len(WAYS), time.monotonic() + 60
        while len(turns) < enough:
            assert time.monotonic() < deadline, "the jobs take no turns"
            time.sleep(0.1)
        host = cluster.processes(role=role)[0]["host"]
        if cluster.command("drain", "--host", host, "--timeout", "40").returncode != 0:
            stuck.append(role)
            break
        cluster.command("undrain", "--host", host)
    has_ended.set()
    turns = sorted(turns)
    overlaps = sum(b[0] < a[1] and not (a[2] and b[2]) for at, a in enumerate(turns) for b in turns[at + 1 :])
    rig.verdict(bool(stuck or overlaps), f"drains that did not end: {stuck}; {overlaps} overlaps in {len(turns)} turns")
