"""A publisher's disk is put back, and its new log has a transaction before the position. Nothing may be confirmed, or the next try could not tell."""

import rig
from _subscriptions import run, wait_for

WORKER = "SELECT 1 FROM pg_stat_activity WHERE application_name LIKE 'subscription %'"
SLOT = "SELECT confirmed_flush_lsn FROM pg_replication_slots"
points = rig.PausePoints()


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("CREATE TABLE other (n int); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe(options="WITH (copy_data = false)")
    pair.while_down("cp -a data earlier")
    pair.there.execute("INSERT INTO t VALUES (-1)")
    pair.there.execute("INSERT INTO other SELECT generate_series(1, 40000)")
    pair.await_idle_commit()
    pair.alter("DISABLE")
    pair.check(wait_for(lambda: not rig.attempt(pair.here, WORKER)), "the worker ends")

    pair.while_down("rm -r data && mv earlier data")
    for table, count in ("other", 10000), ("t", 1), ("other", 60000):
        pair.there.execute(f"INSERT INTO {table} SELECT generate_series(1, {count})")
    slot = rig.attempt(pair.there, SLOT)
    # A worker that came to confirm anything would stay there, and never stop.
    with points.holding("confirmed"):
        for _ in range(2):
            pair.alter("ENABLE")
            pair.check_stops("55000", "no longer has what was applied")
    pair.check(rig.attempt(pair.there, SLOT) == slot, "the slot stays where it was")


run(check, 15, env=points.env)
