"""A large ON CONFLICT DO NOTHING drops a row whose key an open DELETE has freed, if some third transaction is waiting for its own.
Both commit, and the table lacks the key. The deleter waits for nobody.

Promise: docs/locks.md: it "waits for every one that has deleted or changed any of the table's keys", except one that is waiting for its own.
Cause: `has_changed_unless_deadlocked` in crates/session/src/session/proposed_keys.rs gives up the wait for all holders of a mark if one of
them closes a cycle. The marks of MERGE do the same.
Control: the first round, in which the third transaction does not wait.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import rig

LOAD = "INSERT INTO job SELECT g, 1 FROM generate_series({}, {}) g ON CONFLICT DO NOTHING; COMMIT"


def start(pool, watcher, connection, sql):
    """Returns once the statement has ended, or has been waiting for a second."""
    running = pool.submit(connection.execute, sql)
    waits = f"SELECT count(*) FROM pg_stat_activity WHERE pid = {connection.info.backend_pid} AND wait_event_type = 'Lock'"
    seen = 0
    while not running.done() and seen < 10:
        seen += watcher.execute(waits).fetchone()[0]
        time.sleep(0.1)
    return running


def keeps_key(cluster, third_waits):
    watcher, deleter, loader, third = (cluster.connect() for _ in range(4))
    watcher.execute("DROP TABLE IF EXISTS job; CREATE TABLE job (id int PRIMARY KEY, n int); INSERT INTO job SELECT generate_series(1, 30000), 0")
    for connection, key in ((deleter, 1), (loader, 29000), (third, 29001)):
        connection.execute(f"BEGIN; DELETE FROM job WHERE id = {key}")
    with ThreadPoolExecutor() as pool:
        others = start(pool, watcher, third, LOAD.format(13000, 25000) if third_waits else "COMMIT")
        load = start(pool, watcher, loader, LOAD.format(1, 12000))
        deleter.execute("COMMIT")
        load.result()
        others.result()
    return rig.attempt(watcher, "SELECT n FROM job WHERE id = 1") == [(1,)]


with rig.Cluster() as cluster:
    control, kept = keeps_key(cluster, False), keeps_key(cluster, True)
    rig.verdict(not kept, f"the key is stored: {control} in the control, {kept} while a third transaction waits")
