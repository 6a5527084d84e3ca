"""The worker commits a copy while ADD PUBLICATION or DROP SUBSCRIPTION is at the publisher. Neither may fail for that."""

from concurrent.futures import ThreadPoolExecutor

import rig
from _subscriptions import run, wait_for

points = rig.PausePoints()


def check(pair):
    pair.both("CREATE TABLE a (n int); CREATE TABLE b (n int)")
    pair.there.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1); CREATE PUBLICATION p FOR TABLE a; CREATE PUBLICATION q FOR TABLE b")

    def outcome(sql, meanwhile):
        with ThreadPoolExecutor() as pool, points.holding("redefined") as await_arrival:
            running = pool.submit(rig.attempt, pair.connect_here(), sql)
            await_arrival()
            meanwhile()
        return running.result()

    def end_copy():
        holder.rollback()
        pair.check(wait_for(lambda: pair.is_equal("a")), "the copy ends")

    holder = pair.connect_here(autocommit=False)
    holder.execute("LOCK TABLE a")
    pair.here.execute(pair.creation())
    pair.check(outcome("ALTER SUBSCRIPTION s ADD PUBLICATION q", end_copy) == "ALTER SUBSCRIPTION", "the publication is added")
    pair.check_equal("a", "b")
    pair.check(outcome("DROP SUBSCRIPTION s", lambda: pair.alter("DISABLE")) == "DROP SUBSCRIPTION", "it is dropped")
    pair.check(wait_for(lambda: "DROP SUBSCRIPTION" in str(rig.attempt(pair.here, "TABLE gp_audit_log"))), "the second run is audited")


run(check, 15, env=points.env)
