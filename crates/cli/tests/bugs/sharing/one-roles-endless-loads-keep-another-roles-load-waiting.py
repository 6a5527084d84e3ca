"""One role's loads of many shapes never end, and fill the lane of loads. Another role's COPY of one row waits for as long as they run.

Promise: docs/sharing.md: roles share admission, and no query starves.
Cause: `has_turn_to_load` in crates/admission/src/tenants.rs kept room for a load of a new shape, but none for a new role.
"""

import tempfile
import time
from pathlib import Path

import rig

LOADS = 60
STATES = "SELECT state FROM gp_stat_queries WHERE query LIKE 'INSERT%' AND state IN ('queued', 'running')"

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "one").write_text("1\n")
    with rig.Cluster("--load-folder", folder, "--segment-memory", "128MiB", hosts=3, segments_per_host=1) as cluster:
        db = cluster.connect(options="-c statement_timeout=60s")
        db.execute("CREATE EXTERNAL TABLE one (n int) LOCATION ('one') FORMAT 'text'; CREATE TABLE other (n int)")
        db.execute("CREATE USER ann; GRANT SELECT ON one TO ann; GRANT INSERT ON other TO ann")
        loaders = [cluster.connect(user="ann") for _ in range(LOADS)]
        for n, loader in enumerate(loaders):
            loader.pgconn.send_query(f"INSERT INTO other SELECT n{' + n' * n} FROM one, pg_sleep(600)".encode())
        deadline = time.monotonic() + 120
        while len(states := db.execute(STATES).fetchall()) < LOADS:
            if time.monotonic() > deadline:
                rig.undecided(f"only {len(states)} loads began")
            time.sleep(0.1)
        outcome = rig.attempt(db, "COPY other FROM 'one'")
        running = db.execute(STATES).fetchall().count(("running",))
        cluster.signal(cluster.processes())
if running == LOADS:
    rig.undecided("the loads did not fill the lane")
rig.verdict(outcome != "COPY 1", f"beside {running} running loads, the COPY gave {outcome}")
