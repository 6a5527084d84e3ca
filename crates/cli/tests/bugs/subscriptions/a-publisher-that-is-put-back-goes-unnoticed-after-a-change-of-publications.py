"""The publications change after the last change was applied. A crash of the publisher must pass, and a disk that is put back must not."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("CREATE TABLE other (n int); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q")
    pair.subscribe(publications="p, q", options="WITH (copy_data = false)")
    pair.while_down("cp -a data earlier")
    pair.there.execute("INSERT INTO t VALUES (-1)")
    pair.check_equal("t")
    pair.alter("DROP PUBLICATION q")
    pair.while_down("true")
    pair.there.execute("INSERT INTO other VALUES (0)")
    pair.await_idle_commit()
    pair.alter("DISABLE")
    pair.while_down("rm -r data && mv earlier data")
    pair.there.execute("INSERT INTO other SELECT generate_series(1, 50000)")
    pair.there.execute("INSERT INTO t VALUES (1)")
    pair.alter("ENABLE")
    pair.check_stops("55000", "no longer has what was applied")


run(check, 15)
