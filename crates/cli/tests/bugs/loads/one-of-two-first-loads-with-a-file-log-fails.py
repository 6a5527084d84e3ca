"""Two loads with one FILE_LOG start together, before the log exists. One fails with 42P07, which no client retries.

Promise: the log is created if need be, and loads that share it take turns (docs/loading.md).
Cause: `plan_rounds` runs CREATE TABLE IF NOT EXISTS, which fails if another transaction creates the table meanwhile.
Control: the same two loads once the log exists.
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor() as threads:
    Path(folder, "a.csv").write_text("1\n")
    sessions = [cluster.connect(), cluster.connect()]
    first, later = set(), set()
    for n in range(20):
        sessions[0].execute(f"CREATE TABLE t{n} (n int)")
        for outcomes in first, later:
            outcomes |= set(threads.map(rig.attempt, sessions, [f"COPY t{n} FROM '*.csv' (FORMAT csv, FILE_LOG files{n})"] * 2))
if later != {"COPY 0"}:
    rig.undecided(f"with the log in place, they gave {later}")
rig.verdict(first != {"COPY 0", "COPY 1"}, f"the first loads gave {sorted(first)}")
