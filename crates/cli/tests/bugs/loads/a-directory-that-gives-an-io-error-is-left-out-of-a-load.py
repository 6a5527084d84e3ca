"""One of the directories that a pattern matches gives EIO when it is examined. The load must fail, and not go on without its files.

Cause: crates/copy/src/folder.rs asked `Path::is_dir`, which answers no to any error.
"""

import subprocess
import tempfile
from pathlib import Path

import rig
from _tracing import await_tracer

LOAD = "COPY t FROM '*/rows.csv' CSV"

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster:
    for month in "january", "february":
        Path(folder, month).mkdir()
        Path(folder, month, "rows.csv").write_text("1\n")
    db = cluster.connect()
    db.execute("CREATE TABLE t (n int)")
    if (control := rig.attempt(db, LOAD)) != "COPY 2":
        rig.undecided(f"the control gives {control}")
    readers = cluster.processes()
    injection = ["--trace=statx", "--inject=statx:error=EIO", f"--trace-path={Path(folder, 'february').resolve()}"]
    with subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *injection, *(f"--attach={it['pid']}" for it in readers)]) as tracer:
        try:
            for reader in readers:
                await_tracer(reader)
            outcome = rig.attempt(db, LOAD)
        finally:
            tracer.kill()
    rig.verdict(outcome != "58030", f"the load gave {outcome}")
