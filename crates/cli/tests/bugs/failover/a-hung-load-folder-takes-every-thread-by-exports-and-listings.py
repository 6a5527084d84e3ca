"""The machine that serves the shared load folder dies, so every call on the folder hangs. Exports meet that and time out, and so do
hundreds of loads that are tried again. Queries and commits of tables should go on, and so should loads once the folder is back.
Cause: a segment wrote its export on a worker's thread, and each listing left a thread behind, of those that also read its own disk.
"""

import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, attempt, undecided, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
with tempfile.TemporaryDirectory() as folder, Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i); CREATE TABLE staging (LIKE t)")
    session.execute("COPY t TO 'night/' (FORMAT csv)")
    primaries = cluster.processes(role="primary")
    pids = [f"--attach={process['pid']}" for process in primaries]
    server = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", "--inject=%file:delay_enter=300s", f"--trace-path={folder}", *pids], stderr=subprocess.DEVNULL)
    try:
        time.sleep(2)
        session.execute("SET statement_timeout = '1s'")
        outcomes = {attempt(session, f"COPY t TO 'day{day}/' (FORMAT csv)") for day in range(5)}

        def load(_):
            loader = cluster.connect(options="-c statement_timeout=300ms")
            return {attempt(loader, "COPY staging FROM 'night' (FORMAT csv)") for _ in range(20)}

        outcomes.update(*ThreadPoolExecutor(30).map(load, range(30)))
        if server.poll() is not None or outcomes != {"57014"}:
            undecided(f"the exports and loads gave {outcomes}")
        threads = max(len(os.listdir(f"/proc/{process['pid']}/task")) for process in primaries)
        session.execute("SET statement_timeout = '30s'")
        answers = [attempt(session, "INSERT INTO t SELECT -i FROM t"), attempt(session, "SELECT count(*) FROM t WHERE i % 2 = 0")]
    finally:
        server.kill()
    answers.append(attempt(session, "COPY staging FROM 'night' (FORMAT csv)"))
verdict(answers != ["INSERT 0 1000", [(1000,)], "COPY 1000"] or threads > 100, f"the others gave {answers}, and a segment had {threads} threads")
