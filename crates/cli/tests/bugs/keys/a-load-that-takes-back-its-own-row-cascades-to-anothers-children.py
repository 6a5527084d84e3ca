"""A transaction loads some thousands of customers. Another commits a customer with one of those keys, and an order of hers. The first
then deletes or renumbers its own rows, and commits too. The other's customer stays, but her order is gone, or has passed to a loaded one.

Promise: an acknowledged write is kept, and keys and foreign keys hold under races. docs/keys.md gives the second to commit 23505.
Cause: a large write locks no keys, so two rows have the key for a while. The action goes by its value at the latest commit, and the
check at COMMIT sees only the loaded rows that still have their keys.
Control: PostgreSQL, and a load of 90 rows. The other writer then waits.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

import rig

CHANGES = ["DELETE FROM customer WHERE source = 'load'", "UPDATE customer SET id = id + 100000 WHERE source = 'load'"]


def owners_of_orders(connect, rows, change, clerks_rows=1):
    with connect() as watcher, connect() as loader, connect() as clerk, ThreadPoolExecutor() as pool:
        watcher.execute("""DROP TABLE IF EXISTS orders, customer; CREATE TABLE customer (id int PRIMARY KEY, source text);
            CREATE TABLE orders (id int REFERENCES customer ON DELETE CASCADE ON UPDATE CASCADE)""")
        loader.execute(f"BEGIN; INSERT INTO customer SELECT n, 'load' FROM generate_series(1, {rows}) n")
        waits = f"SELECT FROM pg_locks WHERE pid = {clerk.info.backend_pid} AND NOT granted"
        entry = pool.submit(clerk.execute, f"INSERT INTO customer SELECT n + 4, 'clerk' FROM generate_series(1, {clerks_rows}) n; INSERT INTO orders VALUES (5)")
        while not entry.done() and not watcher.execute(waits).rowcount:
            time.sleep(0.02)
        rig.attempt(loader, change)
        rig.attempt(loader, "COMMIT")
        entry.result()
        return [source for (source,) in watcher.execute("SELECT source FROM orders JOIN customer USING (id)")]


with rig.postgres() as dsn, rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    right = [["clerk"]] * len(CHANGES)
    for connect, rows in (lambda: psycopg.connect(dsn, autocommit=True), 9000), (cluster.connect, 90):
        if (control := [owners_of_orders(connect, rows, change) for change in CHANGES]) != right:
            rig.undecided(f"the control of {rows} rows gave {control}")
    found = [owners_of_orders(cluster.connect, 9000, change) for change in CHANGES]
    found += [owners_of_orders(cluster.connect, 9, change, clerks_rows=9000) for change in CHANGES]
    rig.verdict(found != right * 2, f"after each change, whichever of the two is the large one, the clerk's order belongs to {found}")
