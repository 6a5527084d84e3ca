"""The publisher's commits wait for the subscription, as for a synchronous standby. A copy waits for the publisher's open transactions, and for their locks."""

from concurrent.futures import ThreadPoolExecutor

import rig
from _subscriptions import run, wait_for


def check(pair):
    def await_wait_for(writer):
        waiting = f"SELECT 1 FROM pg_stat_activity WHERE {writer.info.backend_pid} = ANY (pg_blocking_pids(pid))"
        pair.check(wait_for(lambda: rig.attempt(pair.there, waiting)), "the copy waits")

    def commit(writer):
        with ThreadPoolExecutor() as pool:
            committing = pool.submit(writer.commit)
            has_returned = wait_for(committing.done)
            writer.cancel()
        pair.check(has_returned, "the publisher's COMMIT returns")

    pair.both("CREATE TABLE old (id int); CREATE TABLE new (id int); CREATE TABLE locked (id int)")
    pair.there.execute("INSERT INTO old VALUES (0); INSERT INTO new VALUES (0); CREATE PUBLICATION p FOR TABLE old")
    pair.subscribe("old")
    for sql in "SET synchronous_commit = local", "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()":
        pair.there.execute(sql)
    pair.check(wait_for(lambda: rig.attempt(pair.there, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'")), "it is synchronous")

    # The making of a slot waits for two generations of writers. One that begins later is still open at the snapshot.
    first, second, last = (pair.connect_there(autocommit=False) for _ in range(3))
    first.execute("INSERT INTO old VALUES (1); INSERT INTO new VALUES (1)")
    pair.there.execute("ALTER PUBLICATION p ADD TABLE new, locked")
    pair.alter("REFRESH PUBLICATION")
    await_wait_for(first)
    second.execute("INSERT INTO old VALUES (2); INSERT INTO new VALUES (2)")
    commit(first)
    await_wait_for(second)
    last.execute("LOCK TABLE locked; INSERT INTO locked VALUES (3)")
    commit(second)
    await_wait_for(last)
    commit(last)
    pair.check_equal("old", "new", "locked")
    pair.there.execute("ALTER SYSTEM RESET synchronous_standby_names")
    pair.there.execute("SELECT pg_reload_conf()")


run(check, 18)
