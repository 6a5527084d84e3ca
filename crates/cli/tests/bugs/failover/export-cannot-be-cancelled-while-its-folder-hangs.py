"""The load folder's server dies just as two exports publish their files. No cancel ends them, so their locks stay.
Each should end, and say that its outcome is unknown, also from inside a routine.
Cause: publishing is the export's commit, and `Session::publish` (crates/session/src/session/external.rs) waited for it without a limit.
"""

import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from rig import Cluster, attempt, missed, undecided, verdict

TIMEOUT = 60
EXPORTS = {"plain": "COPY t TO 'plain/' (FORMAT csv)", "nested": "DO $$BEGIN COPY t TO 'nested/' (FORMAT csv); END$$"}


def stage(is_so, what):
    deadline = time.monotonic() + TIMEOUT
    while not is_so():
        if time.monotonic() > deadline:
            undecided(what)
        time.sleep(0.1)


with tempfile.TemporaryDirectory() as folder, Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    admin = cluster.connect()
    admin.execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    host = cluster.processes(role="standby")[0]
    sessions = [cluster.connect(on=host["host"]) for _ in EXPORTS]
    plain, nested = (session.info.backend_pid for session in sessions)
    paths = [f"--trace-path={folder}/{name}/_SUCCESS" for name in EXPORTS]
    server = subprocess.Popen(["strace", "-f", "-o/dev/null", "--inject=%file:delay_enter=300s", *paths, f"--attach={host['pid']}"], stderr=subprocess.PIPE)
    try:
        if b"attached" not in server.stderr.readline():
            missed("strace could not attach")
        exports = [ThreadPoolExecutor().submit(attempt, *pair) for pair in zip(sessions, EXPORTS.values())]
        stage(lambda: all(any(Path(folder, name).glob("part-*")) for name in EXPORTS), "the exports did not begin to publish")
        admin.execute(f"SELECT pg_cancel_backend({plain}), pg_cancel_backend({nested})")
        wait(exports, TIMEOUT)
        outcomes = [export.result() if export.done() else "no answer" for export in exports]
    finally:
        server.kill()
verdict(outcomes != ["08007", "08007"], f"the cancelled exports gave {outcomes}")
