"""One user's statements that read files, and never end, fill the lane of loads. Another's COPY of one row should not wait for them.
Cause: loads are never recalled (crates/admission/src/recall.rs), and only one from a client gives way.
"""

import tempfile
import time
from pathlib import Path

import psycopg

import rig

MAX_LOADS = 100

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "one").write_text("1\n")
    with rig.Cluster("--load-folder", folder, "--segment-memory", "96MiB", hosts=3, segments_per_host=1) as cluster:
        session = cluster.connect()
        session.execute("CREATE EXTERNAL TABLE one (n int) LOCATION ('one') FORMAT 'text'; CREATE TABLE other (n int, s text, t text)")
        loaders = [cluster.connect() for _ in range(MAX_LOADS)]
        for loader in loaders:
            loader.pgconn.send_query(b"SELECT n FROM one, pg_sleep(600)")
        listed = "SELECT FROM gp_stat_queries WHERE query LIKE 'SELECT n FROM one%' AND state IN ('queued', 'running')"
        deadline = time.monotonic() + 120
        while session.execute(listed).rowcount < MAX_LOADS and time.monotonic() < deadline:
            time.sleep(0.1)
        session.execute("SET statement_timeout = '15s'")
        try:
            with session.cursor().copy("COPY other FROM STDIN") as copy:
                copy.write_row([1, "x", "y"])
            has_waited = False
        except psycopg.errors.QueryCanceled:
            has_waited = True
        cluster.signal(cluster.processes())
rig.verdict(has_waited, f"the COPY of one row {'timed out' if has_waited else 'was done'}")
