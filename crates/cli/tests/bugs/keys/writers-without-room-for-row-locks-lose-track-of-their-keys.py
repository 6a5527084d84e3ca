"""While other transactions hold all 40,000 row locks, ON CONFLICT DO NOTHING drops a key that an open DELETE has freed,
and the DELETE of a few dozen unused parents fails the open writer of another parent's child.

Promise: docs/locks.md: "Delete a key and insert it | Waits". docs/keys.md: only the removal of over 10,000 keys fails references to others.
Cause: the leader had no room for locks that were asked for only to wait, nor for the marks of removed keys.
Control: the same steps before the locks are used up.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import rig


def reload_freed_key(cluster):
    with cluster.connect() as loader, cluster.connect() as deleter, cluster.connect() as bystander, ThreadPoolExecutor() as pool:
        loader.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (0), (1)")
        loader.execute("BEGIN; SET lock_timeout = '60s'; INSERT INTO job SELECT generate_series(1001, 13000) ON CONFLICT DO NOTHING")
        bystander.execute("BEGIN; DELETE FROM job WHERE id = 0")
        deleter.execute("BEGIN; DELETE FROM job WHERE id = 1")
        waits = f"SELECT FROM pg_locks WHERE pid = {loader.info.backend_pid} AND NOT granted"
        load = pool.submit(rig.attempt, loader, f"INSERT INTO job VALUES {', '.join(f'({key})' for key in range(1, 201))} ON CONFLICT DO NOTHING")
        while not load.done() and not deleter.execute(waits).rowcount:
            time.sleep(0.02)
        deleter.execute("COMMIT")
        return load.result()


def commit_child(cluster):
    with cluster.connect() as writer, cluster.connect() as other:
        writer.execute("DROP TABLE IF EXISTS parcel, shipper; CREATE TABLE shipper (id int PRIMARY KEY, name text)")
        writer.execute("INSERT INTO shipper SELECT generate_series(1, 200); CREATE TABLE parcel (shipper int REFERENCES shipper)")
        writer.execute("BEGIN; INSERT INTO parcel VALUES (1)")
        other.execute("UPDATE shipper SET name = 'renamed' WHERE id = 1")
        other.execute("DELETE FROM shipper WHERE id > 1")
        other.execute("INSERT INTO shipper VALUES (0)")
        return rig.attempt(writer, "COMMIT")


RIGHT = ("INSERT 0 200", "COMMIT")
with rig.Cluster(hosts=3, segments_per_host=1) as cluster, ExitStack() as holders:
    if (control := (reload_freed_key(cluster), commit_child(cluster))) != RIGHT:
        rig.undecided(f"the control gave {control}")
    for number in range(4):
        holder = holders.enter_context(cluster.connect())
        holder.execute(f"CREATE TABLE unrelated{number} (id int PRIMARY KEY)")
        holder.execute("BEGIN")
        for batch in range(10):
            holder.execute(f"INSERT INTO unrelated{number} SELECT {1000 * batch} + n FROM generate_series(1, 998) n")
    found = (reload_freed_key(cluster), commit_child(cluster))
    rig.verdict(found != RIGHT, f"the load and the child's transaction ended with {found}")
