"""The disk hangs under a standby alone, while clients only read. One of them holds an advisory lock, and its next result spills there.

That client should be cut off within 60 s, so that it tries another coordinator and its lock is freed, and `status` should not say healthy.
Instead it waits for as long as the disk hangs: a standby noticed only a log that lacked commits.
"""

import subprocess
import threading
import time

from _tracing import await_tracer
from rig import Cluster, attempt, undecided, verdict

# Not pread64: earlier builds read /proc/self/statm with it, so any thread that allocated would freeze, as no disk would make it.
# A spill and a trial of the disk both write before they read, so neither gets as far as a read.
CALLS = "pwrite64,fsync,fdatasync"
SPILLS = "DECLARE c CURSOR WITH HOLD FOR SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 300000) g(i)"

with Cluster(segments_per_host=1) as cluster:
    standby = cluster.processes(role="standby")[0]
    session, other = cluster.connect(on=standby["host"]), cluster.connect(on=cluster.processes(role="coordinator")[0]["host"])
    session.execute("SELECT pg_advisory_lock(7)")
    disk = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", f"--trace={CALLS}", f"--inject={CALLS}:delay_enter=300s", f"--attach={standby['pid']}"], stderr=subprocess.DEVNULL)
    await_tracer(standby)
    began, answers = time.monotonic(), []
    (client := threading.Thread(target=lambda: answers.append(attempt(session, SPILLS)), daemon=True)).start()
    client.join(60)
    is_healthy = cluster.status()["healthy"]
    while (is_locked := attempt(other, "SELECT pg_try_advisory_lock(7)") != [(True,)]) and time.monotonic() < began + 60:
        time.sleep(0.5)
    seconds, got = time.monotonic() - began, list(answers)
    disk.kill()
    if got == ["DECLARE CURSOR"]:
        undecided("the cursor did not spill, or strace could not attach")
    verdict(not got or is_locked, f"after {seconds:.0f} s the client has had {got}, its lock is {'held' if is_locked else 'free'}, and healthy is {is_healthy}")
