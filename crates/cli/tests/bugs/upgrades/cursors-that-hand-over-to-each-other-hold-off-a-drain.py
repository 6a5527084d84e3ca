"""A client of a standby has two connections, and closes its cursor on one only when it has opened the next on the other. The leader's host is drained.

The drain should end. Instead each pause waits for the open cursor, and holds back the DECLARE for which that waits. Every other client waits as long.
Cause: a change of leader runs reads again, which a cursor may not survive. So a drain needs a moment without one.
"""

import itertools
import threading
import time

import rig

# Far more rows than a cursor computes ahead, so its query is still running.
OPEN = "BEGIN; DECLARE c CURSOR FOR SELECT a.n, b.n FROM t a, t b; FETCH c"


def connect(host):
    """A pid names its coordinator. A standby that finds itself unfit forwards its clients."""
    while (session := cluster.connect(on=host)).info.backend_pid % 3 != int(host[1:]):
        session.close()
    return session


def hand_over():
    for newer, older in itertools.cycle([pair, pair[::-1]]):
        rig.attempt(newer, OPEN)
        rig.attempt(older, "COMMIT")
        time.sleep(0.1)


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    pair = [connect(standby) for _ in range(2)]
    pair[1].execute("CREATE TABLE t AS SELECT generate_series(1, 100000) AS n")
    pair[1].execute(OPEN)
    threading.Thread(target=hand_over, daemon=True).start()
    drained = cluster.command("drain", "--host", leader, "--timeout", "15")
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}: {drained.stderr.strip()[-120:]}")
