"""A transaction deletes too many keys to lock them, and then waits for a loader's row. The loader's ON CONFLICT DO NOTHING proposes
one of those keys, and drops it, as if it had run before the DELETE. Both commit. PostgreSQL gives one of them 40P01.

Promise: ON CONFLICT means what PostgreSQL's does.
Cause: the wait for the mark of unlocked keys left out a holder that waits for the loader, and nothing told whether they share a key.
Control: PostgreSQL, and a loader that proposes only a key which the other has left alone.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig

FREES = [
    "DELETE FROM job WHERE id > 0",
    # This patches the files, and so deletes all of their rows in name.
    "UPDATE job SET id = id + 100000 WHERE id > 0",
]
LOADS = [
    "INSERT INTO job VALUES ({key}) ON CONFLICT DO NOTHING",
    "INSERT INTO job SELECT generate_series(-12000, {key}) ON CONFLICT DO NOTHING",
    # This one cannot be run twice.
    "INSERT INTO job VALUES ({key}, interpreted(1)) ON CONFLICT DO NOTHING",
]


def deadlocks(connect, distribution, free, load):
    with connect() as watcher, connect() as deleter, connect() as loader, ThreadPoolExecutor() as pool:
        watcher.execute(f"""DROP TABLE IF EXISTS job, total; CREATE TABLE total AS SELECT 1 id, 0 n;
            CREATE OR REPLACE FUNCTION interpreted(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE ''SELECT 1''; RETURN n; END';
            CREATE TABLE job (id int PRIMARY KEY, n int) {distribution}; INSERT INTO job SELECT generate_series(0, 9000)""")
        count = "UPDATE total SET n = n + 1 WHERE id = 1"
        loader.execute(f"BEGIN; {count}")
        deleter.execute(f"BEGIN; {free}")
        waits = f"SELECT FROM pg_locks WHERE pid = {deleter.info.backend_pid} AND NOT granted"
        update = pool.submit(rig.attempt, deleter, f"{count}; COMMIT")
        while not update.done() and not watcher.execute(waits).rowcount:
            time.sleep(0.02)
        return [it for it in (rig.attempt(loader, f"{load}; COMMIT"), update.result()) if it[0].isdigit()]


def outcomes(connect, distribution=""):
    cases = itertools.product(FREES, LOADS, (0, 1))
    return [deadlocks(connect, distribution, free, load.format(key=key)) for free, load, key in cases]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    expected = outcomes(lambda: psycopg.connect(dsn, autocommit=True, options="-c deadlock_timeout=50ms"))
    if expected != [[], ["40P01"]] * len(FREES) * len(LOADS):
        rig.undecided(f"PostgreSQL gave {expected}")
    found = outcomes(cluster.connect, "DISTRIBUTED RANDOMLY")
    rig.verdict(found != expected, f"the errors, without and with a shared key: {found}")
