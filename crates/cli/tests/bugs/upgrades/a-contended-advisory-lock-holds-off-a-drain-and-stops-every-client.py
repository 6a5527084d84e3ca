"""Three jobs take turns under a session's advisory lock, 0.3 s each, and the leader's host is drained. The drain should end at once.

Its pause holds back the holder's next statement, and waits for the others, who are waiting for the lock. So each pause runs out, and the
drain never ends. The waits that a pause causes also count as long transactions, so later pauses stop every client for over a minute.
"""

import threading
import time

import rig

JOBS = 3


def take_turns(db):
    while not has_ended.is_set():
        for sql in ("SELECT pg_advisory_lock(7)", "INSERT INTO t VALUES (1)", "SELECT pg_advisory_unlock(7)"):
            rig.attempt(db, sql)
            time.sleep(0.15)


def read(db):
    while not has_ended.wait(0.1):
        began = time.monotonic()
        rig.attempt(db, "SELECT count(*) FROM t")
        waits.append(time.monotonic() - began)


with rig.Cluster(segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    has_ended, waits = threading.Event(), [0]
    cluster.connect().execute("CREATE TABLE t (n int)")
    for client in [take_turns] * JOBS + [read]:
        threading.Thread(target=client, args=[cluster.connect(on=standby)], daemon=True).start()
    time.sleep(1)
    drained = cluster.command("drain", "--host", leader, "--timeout", "40")
    has_ended.set()
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}, and a read waited {max(waits):.0f} s")
