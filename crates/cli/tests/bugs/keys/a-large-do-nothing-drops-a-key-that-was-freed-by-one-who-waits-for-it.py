"""A transaction deletes a key, and then waits for a loader's row. The loader's large ON CONFLICT DO NOTHING proposes that key, and drops it.
Both commit, and the table lacks the key. PostgreSQL gives one of them 40P01.

Promise: docs/locks.md, "Who waits": "Delete a key and insert it | Waits", and "A deadlock is found as it forms".
Cause: the wait for the mark of freed keys left out a holder that was waiting for the loader, whether or not they shared a key.
Control: if the loader does not propose that key, both commit.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig

SERIES = "INSERT INTO job SELECT generate_series(1, 12000) ON CONFLICT DO NOTHING"
LOADS = [
    SERIES,
    f"INSERT INTO job SELECT generate_series(20001, 32000) ON CONFLICT DO NOTHING; {SERIES}",
    f"INSERT INTO job VALUES {', '.join(f'({key})' for key in range(1, 10002))} ON CONFLICT DO NOTHING",
]


def deadlocks(connect, freed, load):
    with connect() as watcher, connect() as deleter, connect() as loader, ThreadPoolExecutor() as pool:
        watcher.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY, n int); INSERT INTO job SELECT generate_series(-2, 2)")
        loader.execute("BEGIN; UPDATE job SET n = 1 WHERE id = -2")
        deleter.execute(f"BEGIN; DELETE FROM job WHERE id = {freed}")
        waits = f"SELECT FROM pg_locks WHERE pid = {deleter.info.backend_pid} AND NOT granted"
        update = pool.submit(rig.attempt, deleter, "UPDATE job SET n = 2 WHERE id = -2")
        while not update.done() and not watcher.execute(waits).rowcount:
            time.sleep(0.02)
        loaded = rig.attempt(loader, load)
        ends = [rig.attempt(loader, "COMMIT"), update.result(), rig.attempt(deleter, "COMMIT"), loaded]
        return ends.count("40P01"), ends.count("COMMIT")


def outcomes(connect):
    return [deadlocks(connect, freed, load) for load in LOADS for freed in (-1, 1)]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    expected = outcomes(lambda: psycopg.connect(dsn, autocommit=True))
    if expected != [(0, 2), (1, 1)] * len(LOADS):
        rig.undecided(f"PostgreSQL gave {expected}")
    found = outcomes(cluster.connect)
    rig.verdict(found != expected, f"deadlocks and commits, without and with a shared key: {found}")
