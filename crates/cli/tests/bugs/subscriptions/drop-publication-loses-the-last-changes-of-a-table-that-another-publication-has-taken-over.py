"""Publications change twice while the subscription is behind. Each change arrives, also the last ones of a table that leaves."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE leaving (n int); CREATE TABLE unpublished (n int)")
    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t, leaving, unpublished; CREATE PUBLICATION q")
    pair.subscribe("t", publications="p, q")
    pair.alter("DISABLE")
    pair.there.execute("INSERT INTO t VALUES (2); INSERT INTO leaving VALUES (2); INSERT INTO unpublished VALUES (2)")
    pair.there.execute("ALTER PUBLICATION p DROP TABLE unpublished")
    pair.alter("REFRESH PUBLICATION")
    pair.there.execute("ALTER PUBLICATION q ADD TABLE t")
    pair.alter("DROP PUBLICATION p")
    pair.there.execute("DROP PUBLICATION p; INSERT INTO t VALUES (3)")
    pair.there.execute("CREATE PUBLICATION r FOR TABLE t")
    pair.alter("SET PUBLICATION r WITH (refresh = false)")
    pair.there.execute("ALTER PUBLICATION q DROP TABLE t; INSERT INTO t VALUES (4)")
    pair.alter("ENABLE")
    pair.check_equal("t", "leaving", "unpublished")

    # A table that has been in no followed publication for a while has a gap, so it must be copied anew.
    pair.there.execute("ALTER PUBLICATION r DROP TABLE t; ALTER PUBLICATION q ADD TABLE t")
    pair.there.execute("INSERT INTO t VALUES (5)")
    pair.alter("ADD PUBLICATION q")
    pair.check_stops("55000", "earlier copy")
    pair.here.execute("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE")
    pair.check_equal("t")


run(check, 15, 18)
