"""A transaction deletes a key, and then runs a large statement that waits for a loader, though they share no row. The loader's large
ON CONFLICT DO NOTHING proposes that key, and drops it. Both commit, and the table lacks the key. PostgreSQL waits, and stores it.

Promise: docs/locks.md, "Who waits": "Delete a key and insert it | Waits".
Cause: of two waits that could give way, the leader chose the newer, and DO NOTHING never asked whether it had passed one of its own keys.
Control: PostgreSQL.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig

LOAD = "INSERT INTO job SELECT generate_series({}, 12000), 1 ON CONFLICT DO NOTHING"
# Which rows the deleter deletes, and what it does then.
CASES = [
    ("id = 1", LOAD.format(2)),
    ("id = 1", "UPDATE job SET n = 2 WHERE id > 12000"),
    ("id = 1 OR id > 12000", LOAD.format(2)),
]


def outcome(connect, deleted, then):
    with connect() as watcher, connect() as deleter, connect() as loader, ThreadPoolExecutor() as pool:
        watcher.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY, n int); INSERT INTO job SELECT generate_series(0, 18000)")
        loader.execute("BEGIN; DELETE FROM job WHERE id = 0")
        deleter.execute("BEGIN; UPDATE job SET n = 2 WHERE id = 18000")
        waits = f"SELECT locktype FROM pg_locks WHERE pid = {deleter.info.backend_pid} AND NOT granted"

        def start(sql):
            running = pool.submit(rig.attempt, deleter, sql)
            while not running.done() and not watcher.execute(waits).rowcount:
                time.sleep(0.02)
            return running

        delete = start(f"DELETE FROM job WHERE {deleted}")
        # A large DELETE goes on without locks once the loader waits for it.
        while not delete.done():
            rig.attempt(loader, "SAVEPOINT s; SET LOCAL lock_timeout = '100ms'; UPDATE job SET n = 3 WHERE id = 18000")
            loader.execute("ROLLBACK TO s")
        rest = start(f"{then}; COMMIT")
        ends = [rig.attempt(loader, LOAD.format(1)), rig.attempt(loader, "COMMIT"), delete.result(), rest.result()]
        return ends, rig.attempt(watcher, "SELECT n FROM job WHERE id = 1")


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    expected = [outcome(lambda: psycopg.connect(dsn, autocommit=True), *case) for case in CASES]
    if any(rows != [(1,)] for _, rows in expected):
        rig.undecided(f"PostgreSQL gave {expected}")
    found = [outcome(cluster.connect, *case) for case in CASES]
    rig.verdict(found != expected, f"the tags, and the rows with the freed key: {found}")
