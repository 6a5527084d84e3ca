"""One user's queries of an external table never end, and fill the lane of loads. Another's query of one row of it should not wait for them.
Cause: loads are never recalled (crates/admission/src/recall.rs), and only one of another origin may run beyond their share.
"""

import tempfile
import time
from pathlib import Path

import rig

MOST_LOADS = 100

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "one").write_text("1\n")
    with rig.Cluster("--load-folder", folder, "--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
        session = cluster.connect()
        session.execute("CREATE EXTERNAL TABLE one (n int) LOCATION ('one') FORMAT 'text'")
        loaders = [cluster.connect() for _ in range(MOST_LOADS)]
        for loader in loaders:
            loader.pgconn.send_query(b"SELECT n FROM one, pg_sleep(600)")
        listed = "SELECT FROM gp_stat_queries WHERE query LIKE 'SELECT n FROM one%' AND state IN ('queued', 'running')"
        deadline = time.monotonic() + 120
        while session.execute(listed).rowcount < MOST_LOADS and time.monotonic() < deadline:
            time.sleep(0.1)
        session.execute("SET statement_timeout = '15s'")
        answer = rig.attempt(session, "SELECT count(*) FROM one")
        cluster.signal(cluster.processes())
rig.verdict(answer != [(1,)], f"the query of one row gave {answer}")
