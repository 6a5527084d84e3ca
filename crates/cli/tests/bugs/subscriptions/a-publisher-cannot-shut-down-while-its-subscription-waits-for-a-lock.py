"""A session here holds a lock that the subscription needs, and the publisher has written more since than is read ahead. It must still be able to stop."""

import subprocess

import rig
from _subscriptions import PATIENCE, run, wait_for


def check(pair):
    pair.both("CREATE TABLE t (id int PRIMARY KEY, note text)")
    pair.there.execute("INSERT INTO t VALUES (0); CREATE PUBLICATION p FOR ALL TABLES")
    pair.subscribe("t")
    with pair.connect_here() as holder:
        holder.execute("BEGIN; LOCK TABLE t")
        pair.there.execute("UPDATE t SET note = ''")
        pair.check(wait_for(lambda: rig.attempt(pair.here, "SELECT 1 FROM pg_locks WHERE NOT granted") == [(1,)]), "it waits for the lock")
        pair.there.execute("INSERT INTO t SELECT i, repeat('x', 10000) FROM generate_series(1, 2500) i")
        try:
            pair.source.run("pg_ctl", "stop", "-m", "fast", "-t", str(PATIENCE))
        except subprocess.CalledProcessError:
            pair.check(False, "the publisher stops")
        pair.source.start()
    pair.there = pair.connect_there()
    pair.check_equal("t")


run(check, 15)
