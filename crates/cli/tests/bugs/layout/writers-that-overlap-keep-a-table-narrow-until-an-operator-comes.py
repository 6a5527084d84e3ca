"""Clients update a replicated table, and insert into a log of rejected rows that has a key, in transactions of six seconds that overlap. A host is added.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves".
Cause: neither table can change its width beside those writers, and without `rebalance` the mover waited at most 2 s for them.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rig

OVERLAP_SECONDS = 3
WRITES = {"rate": "UPDATE rate SET value = value + 1 WHERE id = {client}", "rejects": "INSERT INTO rejects (linenum) VALUES (2 * {turn} + {client})"}


def keep_writing(table: str, client: int) -> int:
    """Returns how many writes have committed."""
    writer, commits = cluster.connect(), 0
    time.sleep(client * OVERLAP_SECONDS)
    while not has_ended.is_set():
        writer.execute("BEGIN; " + WRITES[table].format(client=client, turn=commits))
        has_ended.wait(2 * OVERLAP_SECONDS)
        writer.execute("COMMIT")
        commits += 1
    return commits


def widths():
    return [db.execute(f"SELECT numsegments FROM gp_distribution_policy WHERE localoid = '{table}'::regclass").fetchone()[0] for table in WRITES]


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ThreadPoolExecutor(4) as pool:
    db, has_ended = cluster.connect(), threading.Event()
    db.execute("CREATE TABLE rate (id int PRIMARY KEY, value int) DISTRIBUTED REPLICATED; INSERT INTO rate VALUES (0, 0), (1, 0)")
    with db.cursor().copy("COPY rate FROM STDIN LOG ERRORS INTO rejects SEGMENT REJECT LIMIT 5"):
        pass
    db.execute("ALTER TABLE rejects ADD UNIQUE (linenum)")
    writers = {table: [pool.submit(keep_writing, table, client) for client in range(2)] for table in WRITES}
    try:
        time.sleep(OVERLAP_SECONDS)
        cluster.options[cluster.options.index("--hosts") + 1] = "4"
        cluster.up()
        rig.processes.wait_for(lambda: widths() == [4, 4], 240, every=0.5)
        reached = widths()
    finally:
        has_ended.set()
    commits = tuple(sum(writer.result() for writer in writers[table]) for table in WRITES)
    found = db.execute("SELECT (SELECT sum(value) FROM rate), (SELECT count(*) FROM rejects)").fetchone()
    rig.verdict(reached != [4, 4] or found != commits, f"the widths are {reached}, and the tables have {found} of {commits} writes")
