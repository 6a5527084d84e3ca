"""A transaction alters a followed table, for which the worker then waits, and adds a publication. It must not wait for the worker."""

import rig
from _subscriptions import PATIENCE, run


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q")
    pair.subscribe("t")
    with pair.connect_here(autocommit=False, options=f"-c statement_timeout={PATIENCE}s") as migration:
        migration.execute("ALTER TABLE t ALTER n TYPE bigint")
        pair.there.execute("INSERT INTO t VALUES (2)")
        pair.check(rig.attempt(migration, "ALTER SUBSCRIPTION s ADD PUBLICATION q") == "ALTER SUBSCRIPTION", "it returns")
    pair.there.execute("INSERT INTO t VALUES (3)")
    pair.check_equal("t")


run(check, 15)
