"""A coordinator freezes with its threads stuck in the kernel, so that it does not end even when its host kills it. A stopped tracer stands in for the disk.

Its client should be cut off within 60 s. Instead the sockets stayed open until the last thread had gone.
"""

import signal
import subprocess
import threading
import time

from _tracing import await_tracer
from rig import Cluster, attempt, has_stopped, missed, verdict

with Cluster(segments_per_host=1) as cluster:
    standby = cluster.processes(role="standby")[0]
    session, answers = cluster.connect(on=standby["host"]), []
    # In the runner's process group, the kernel would wake it if that group lost its parent.
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", f"--attach={standby['pid']}"], stderr=subprocess.DEVNULL, start_new_session=True)
    await_tracer(standby)
    if tracer.poll() is not None:
        missed("strace could not attach")
    tracer.send_signal(signal.SIGSTOP)
    while not has_stopped({"pid": tracer.pid}):
        time.sleep(0.01)
    began = time.monotonic()
    (client := threading.Thread(target=lambda: answers.append(attempt(session, "SELECT 1")), daemon=True)).start()
    client.join(60)
    seconds, got = time.monotonic() - began, list(answers)
    tracer.kill()
    verdict(got != ["disconnected"], f"after {seconds:.0f} s, the client has had {got}")
