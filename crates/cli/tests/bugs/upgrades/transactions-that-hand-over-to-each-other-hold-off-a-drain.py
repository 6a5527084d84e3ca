"""A client has two connections, and ends its transaction on one only when it has begun the next on the other. The leader's host is drained.

The drain should end, and hold up nobody for long. Instead there is never a moment without a transaction: each pause holds back the next BEGIN, and so the COMMIT
for which it waits. Every pause runs out, and every other client waits as long.
"""

import itertools
import threading
import time

import rig


def hand_over():
    for newer, older in itertools.cycle([pair, pair[::-1]]):
        rig.attempt(newer, "BEGIN; INSERT INTO t VALUES (1)")
        rig.attempt(older, "COMMIT")
        time.sleep(0.1)


with rig.Cluster(segments_per_host=1) as cluster:
    leader, standby = (cluster.processes(role=role)[0]["host"] for role in ("coordinator", "standby"))
    pair = [cluster.connect(on=standby) for _ in range(2)]
    pair[1].execute("CREATE TABLE t (n int)")
    pair[1].execute("BEGIN; INSERT INTO t VALUES (1)")
    threading.Thread(target=hand_over, daemon=True).start()
    drained = cluster.command("drain", "--host", leader, "--timeout", "15")
    rig.verdict(drained.returncode != 0, f"the drain exited with {drained.returncode}: {drained.stderr.strip()[-120:]}")
