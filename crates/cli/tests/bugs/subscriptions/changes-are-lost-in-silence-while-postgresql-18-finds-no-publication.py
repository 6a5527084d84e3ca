"""PostgreSQL 18 only warns of a publication that is missing as of a change. No change may be lost by that."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("CREATE TABLE other (n int); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("t")
    pair.there.execute("INSERT INTO other VALUES (1)")
    pair.there.execute("ALTER PUBLICATION p RENAME TO renamed")
    pair.there.execute("INSERT INTO t VALUES (2), (3)")
    pair.check_stops("42704")
    pair.alter("SET PUBLICATION renamed")
    pair.check_equal("t")

    pair.there.execute("ALTER TABLE t ADD note text; INSERT INTO t VALUES (4)")
    pair.check_stops("42703")
    pair.there.execute("CREATE PUBLICATION narrow FOR TABLE t (n)")
    pair.alter("SET PUBLICATION narrow")
    pair.there.execute("INSERT INTO t VALUES (5)")
    pair.check_stops("42703")
    pair.here.execute("ALTER TABLE t ADD note text; ALTER SUBSCRIPTION s ENABLE")
    pair.check_equal("t")

    # An older publication that got the table only after a change cannot stand in for one that was dropped.
    pair.there.execute("DROP PUBLICATION narrow; ALTER PUBLICATION renamed DROP TABLE t")
    pair.there.execute("INSERT INTO t VALUES (6)")
    pair.there.execute("ALTER PUBLICATION renamed ADD TABLE t")
    pair.alter("SET PUBLICATION renamed")
    pair.check_stops("42704", "narrow")


run(check, 15, 18, settings=["client_min_messages=error"])
