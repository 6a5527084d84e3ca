"""A transaction deletes too many keys to lock them, and then waits for a loader's row. The loader's ON CONFLICT DO NOTHING proposes
one of those keys, and drops it, as if it had run before the DELETE. Both commit. PostgreSQL gives one of them 40P01.

Promise: ON CONFLICT means what PostgreSQL's does. docs/locks.md lists this difference.
Cause: the wait for the mark of unlocked keys leaves out a holder that waits for the loader, and nothing tells whether they share a key.
Control: PostgreSQL.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig


def ends(connect):
    with connect() as watcher, connect() as deleter, connect() as loader, ThreadPoolExecutor() as pool:
        watcher.execute("CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(0, 9000); CREATE TABLE total AS SELECT 1 id, 0 n")
        count = "UPDATE total SET n = n + 1 WHERE id = 1"
        loader.execute(f"BEGIN; {count}")
        deleter.execute("BEGIN; DELETE FROM job WHERE id > 0")
        waits = f"SELECT FROM pg_locks WHERE pid = {deleter.info.backend_pid} AND NOT granted"
        update = pool.submit(rig.attempt, deleter, f"{count}; COMMIT")
        while not update.done() and not watcher.execute(waits).rowcount:
            time.sleep(0.02)
        return [rig.attempt(loader, "INSERT INTO job VALUES (1) ON CONFLICT DO NOTHING; COMMIT"), update.result()]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if "40P01" not in (control := ends(lambda: psycopg.connect(dsn, autocommit=True))):
        rig.undecided(f"PostgreSQL gave {control}")
    found = ends(cluster.connect)
    rig.verdict("40P01" not in found, f"the loader and the deleter ended with {found}")
