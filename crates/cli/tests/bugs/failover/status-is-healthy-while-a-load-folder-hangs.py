"""The machine that serves the shared load folder dies, so reads of its files hang, as on NFS. A load meets that, and is cancelled.

No load can end, so `status` should not say healthy until the folder is back.
Cause: nothing gave the work on a load folder an age (crates/copy/src/folder_threads.rs).
"""

import subprocess
import tempfile
from pathlib import Path

from _machines import Machines, eventually
from rig import attempt, undecided, verdict

LOAD = "COPY staging FROM 'night' (FORMAT csv)"

with tempfile.TemporaryDirectory() as folder, Machines(settings=f'load_folder = "{folder}"') as machines:
    Path(folder, "night").mkdir()
    Path(folder, "night/1.csv").write_text("1\n2\n")
    session = machines.connect()
    session.execute("CREATE TABLE staging (i int)")
    # `status` runs on d, and so must learn of the hang from the other hosts.
    pids = [f"--attach={it['pid']}" for it in machines.status()["processes"] if it["segment"] is not None and it["host"] != "d"]
    paths = [f"--trace-path={path}" for path in (folder, *Path(folder).rglob("*"))]
    server = subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", "--inject=%file,read,pread64:delay_enter=300s", *paths, *pids], stderr=subprocess.DEVNULL)
    try:
        session.execute("SET statement_timeout = '3s'")
        if not eventually(lambda: attempt(session, LOAD) == "57014", 60):
            undecided("no load met the hang")
        eventually(lambda: machines.status().get("hung_load_folders"), 60)
        during = machines.status()
        told = machines.command("status").stdout
    finally:
        server.kill()
    hung = during.get("hung_load_folders", [])
    if during["healthy"] or not hung or "d" in hung or "load folder" not in told:
        verdict(True, f"while loads hung, healthy was {during['healthy']}, and the hosts named were {hung}")
    session.execute("RESET statement_timeout")
    afterwards = machines.await_health(), attempt(session, LOAD)
    verdict(afterwards != (True, "COPY 2"), f"it named {hung}; once the folder was back, healthy and a load gave {afterwards}")
