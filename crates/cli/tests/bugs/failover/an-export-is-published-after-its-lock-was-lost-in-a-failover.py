"""An export begins under an advisory lock, and the leader is lost, with that lock, before it has written its rows.

It must publish nothing, since another session may have the lock and be exporting the same rows. Instead only the commit that followed looked at the lock.
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import rig
from _lost_locks import lose_leader_and_locks_of

SLEEP = 15

with tempfile.TemporaryDirectory() as folder, rig.Cluster("--load-folder", folder, segments_per_host=1) as cluster, ThreadPoolExecutor() as pool:
    standby = cluster.processes(role="standby")[0]["host"]
    session = cluster.connect(on=standby)
    session.execute("SELECT pg_advisory_lock(1)")
    began = time.monotonic()
    export = pool.submit(rig.attempt, session, f"COPY (SELECT pg_sleep({SLEEP})::text) TO 'night.csv' (FORMAT csv)")
    time.sleep(2)
    lose_leader_and_locks_of(cluster, standby)
    if time.monotonic() > began + SLEEP:
        rig.missed("the leader was lost too late")
    if export.done():
        rig.undecided(f"the export gave {export.result()} before the leader was lost")
    answer = export.result(90)
    rig.verdict((Path(folder) / "night.csv").exists(), f"the export gave {answer}, and the folder has {[it.name for it in Path(folder).iterdir()]}")
