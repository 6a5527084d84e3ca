"""A transaction loads some thousands of rows into a keyed staging table, and another commits a row with one of those keys. The first
now reads that primary key twice. It moves those rows on to a ledger and commits, so the ledger has the key twice.

Promise: keys hold under races. docs/keys.md gives the second to commit 23505.
Cause: a large write locks no keys, and later statements read the other's row beside its own without a check. The check at COMMIT sees
only the loaded rows that are left.
Control: PostgreSQL, and a load of 90 rows. The other writer then waits.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig


def times_booked(connect, rows):
    with connect() as watcher, connect() as loader, connect() as feed, ThreadPoolExecutor() as pool:
        watcher.execute("DROP TABLE IF EXISTS staging, ledger; CREATE TABLE staging (id int PRIMARY KEY); CREATE TABLE ledger (id int)")
        loader.execute(f"BEGIN; INSERT INTO staging SELECT generate_series(1, {rows})")
        waits = f"SELECT FROM pg_locks WHERE pid = {feed.info.backend_pid} AND NOT granted"
        insert = pool.submit(feed.execute, "INSERT INTO staging VALUES (5) ON CONFLICT DO NOTHING")
        while not insert.done() and not watcher.execute(waits).rowcount:
            time.sleep(0.02)
        rig.attempt(loader, "WITH moved AS (DELETE FROM staging WHERE id < 50 RETURNING id) INSERT INTO ledger TABLE moved")
        rig.attempt(loader, "COMMIT")
        insert.result()
        return watcher.execute("SELECT FROM ledger WHERE id = 5").rowcount


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    controls = [times_booked(lambda: psycopg.connect(dsn, autocommit=True), 9000), times_booked(cluster.connect, 90)]
    if controls != [1, 1]:
        rig.undecided(f"the controls gave {controls}")
    found = times_booked(cluster.connect, 9000)
    rig.verdict(found > 1, f"one statement moved primary key 5 to the ledger {found} times")
