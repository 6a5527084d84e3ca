"""Under `keep_history('0')`, `pg_dump --jobs` fails with 72000 beside small commits for which the segments have room.

Promise: docs/greenplum.md: "`pg_dump` and `pg_restore` work, in every format and with `--jobs`" (P30).
Cause: an export (crates/leader/src/exports.rs) is released as soon as a copy is crowded, even if no history can stand in for its pin.
Control: with CONTROL=1 history is kept, and the dump succeeds.
"""

import os
import signal
import subprocess
import time

import rig
from _small_commits import cluster_with_a_feed

COMMITS = 300

with cluster_with_a_feed() as cluster:
    db = cluster.connect()
    if "CONTROL" not in os.environ:
        db.execute("SELECT ledgerline.keep_history('0')")
    command = ["pg_dump", "--verbose", "--format=directory", "--jobs=2", "--file", cluster.dir / "dump", cluster.dsn]
    dump = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    # It has exported its snapshot by then. The pause stands for the time that large tables take.
    next(line for line in dump.stderr if "reading" in line)
    dump.send_signal(signal.SIGSTOP)
    outcomes = {rig.attempt(db, "INSERT INTO feed SELECT 1, d FROM generate_series(0, 19) d") for _ in range(COMMITS)}
    time.sleep(10)  # for the release, which a mended cluster never makes
    dump.send_signal(signal.SIGCONT)
    errors = [line.strip() for line in dump.stderr if "ERROR" in line]
    rig.verdict(dump.wait(), f"writers get {outcomes}, released: {'read as history' in cluster.logs()}, and the dump {errors[:1] or 'succeeds'}")
