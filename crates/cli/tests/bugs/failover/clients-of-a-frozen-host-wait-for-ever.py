"""Every process of a coordinator's host freezes, while the machine lives on. Its kernel keeps the clients' connections open.

Promise: service resumes within 60 seconds for a client that uses the printed DSN and retries.
Cause: only the host's own process killed a frozen coordinator.
Control: clients-of-a-frozen-coordinator-wait-for-ever.py, which spares that process.
"""

import signal
import threading

import rig

with rig.Cluster(segments_per_host=1) as cluster:
    session, answers = cluster.connect(connect_timeout=3), []
    session.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS i")
    cluster.signal(cluster.processes(host="h0"), signal.SIGSTOP)

    def ask_and_retry():
        answers.append(rig.attempt(session, "SELECT count(*) FROM t"))
        answers.append(rig.attempt(cluster.connect(connect_timeout=3), "SELECT count(*) FROM t"))

    (client := threading.Thread(target=ask_and_retry, daemon=True)).start()
    client.join(60)
    rig.verdict(answers[1:] != [[(100,)]], f"within a minute, the client has had {answers}")
