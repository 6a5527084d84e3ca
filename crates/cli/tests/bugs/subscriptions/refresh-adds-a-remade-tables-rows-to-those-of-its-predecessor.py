"""A table is made anew at the publisher, or leaves and comes back. Its copy must not add to the earlier one, though it may to other rows."""

from _subscriptions import rows, run, wait_for


def check(pair):
    pair.both("CREATE TABLE t (rate text); CREATE TABLE shared (n int)")
    pair.there.execute("INSERT INTO t VALUES ('old'); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("t")
    for steps in (
        ["DROP TABLE t; CREATE TABLE t AS SELECT 'new' AS rate; ALTER PUBLICATION p ADD TABLE t"],
        ["ALTER PUBLICATION p DROP TABLE t", "INSERT INTO t VALUES ('missed'); ALTER PUBLICATION p ADD TABLE t"],
    ):
        for step in steps:
            pair.there.execute(step)
            pair.alter("REFRESH PUBLICATION")
        pair.check_stops("55000", "earlier copy")
        pair.here.execute("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE")
        pair.check_equal("t")
    pair.both("INSERT INTO shared VALUES (1)")
    pair.there.execute("ALTER PUBLICATION p ADD TABLE shared")
    pair.alter("REFRESH PUBLICATION")
    pair.check(wait_for(lambda: rows(pair.here, "shared") == [(1,), (1,)]), "a copy adds to the table's own rows")


run(check, 15)
