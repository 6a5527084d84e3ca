"""A coordinator freezes, while its machine lives on. The cluster carries on, but its kernel keeps its clients' connections open.

A client that uses the printed DSN, and retries, should be served within 60 s. Instead it waits for as long as the process is frozen, since nothing ends that.
"""

import signal
import threading
import time

from rig import Cluster, attempt, verdict

with Cluster(segments_per_host=1) as cluster:
    session, answers = cluster.connect(connect_timeout=3), []
    session.execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS i")
    cluster.signal([it for it in cluster.processes(host="h0") if it["role"] in ("coordinator", "standby")], signal.SIGSTOP)

    def ask_and_retry():
        answers.append(attempt(session, "SELECT count(*) FROM t"))
        answers.append(attempt(cluster.connect(connect_timeout=3), "SELECT count(*) FROM t"))

    began = time.monotonic()
    (client := threading.Thread(target=ask_and_retry, daemon=True)).start()
    client.join(60)
    verdict(answers[1:] != [[(100,)]], f"after {time.monotonic() - began:.0f} s, the client has had {answers}")
