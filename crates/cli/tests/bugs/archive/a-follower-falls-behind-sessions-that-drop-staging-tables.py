"""Sixteen sessions each make, read and drop a staging table, over and over. The follower falls ever further behind. After a backup and the loss of the first site,
`promote` refuses, and with --accept-loss it can give up commits that the archive has.

Promise: docs/second-site.md: a follower "is normally 10 to 15 s old", and a site that "was lost just now" needs no --accept-loss.
Cause: `take_increments` in crates/archive/src/catch_up.rs ends a catch-up before each drop. Those run one by one, and each reads its record and manifests again.
Control: with CONTROL=1 the staging tables are emptied and not dropped.
"""

import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import rig

SESSIONS = 16
CLEAR = "TRUNCATE" if "CONTROL" in os.environ else "DROP TABLE"

with (
    tempfile.TemporaryDirectory() as folder,
    rig.Cluster("--archive", archive := f"{folder}/archive", hosts=3, segments_per_host=1) as first,
    rig.Cluster(hosts=3, segments_per_host=1, port=13000) as second,
    ThreadPoolExecutor(SESSIONS) as pool,
):
    first.connect().execute("CREATE TABLE payment (id int)")
    if first.command("backup").returncode or second.command("restore", "--from", archive, "--follow").returncode:
        rig.undecided("the follower did not catch up")
    end = time.monotonic() + 60

    def load(number):
        db = first.connect()
        while time.monotonic() < end:
            db.execute(f"CREATE TABLE IF NOT EXISTS stage{number} (id int); INSERT INTO stage{number} SELECT generate_series(1, 100)")
            db.execute(f"INSERT INTO payment TABLE stage{number}")
            db.execute(f"{CLEAR} stage{number}")

    list(pool.map(load, range(SESSIONS)))
    first.command("backup").check_returncode()
    first.signal(first.processes())
    lag = second.status()["following"]["lag_seconds"]
    promotion = second.command("promote")
    rig.verdict(promotion.returncode, f"the follower was {lag} s behind, and `promote` said: {promotion.stderr or promotion.stdout}")
