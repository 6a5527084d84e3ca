"""A table that has left still gets its earlier changes, unless it is the one that has stopped the subscription.

`former_tables` compares the failure's table by its name without the schema. The control leaves too, and has another name.
"""

from _subscriptions import run, wait_for


def check(pair):
    pair.both("CREATE SCHEMA x; CREATE TABLE t (id int); CREATE TABLE x.t (id int); CREATE TABLE x.control (id int)")
    pair.here.execute("ALTER TABLE t ADD CONSTRAINT c CHECK (id <> 13)")
    pair.there.execute("CREATE PUBLICATION p FOR TABLE t, x.t, x.control")
    pair.subscribe("t")
    pair.there.execute("INSERT INTO t VALUES (13); INSERT INTO x.t VALUES (1); INSERT INTO x.control VALUES (1)")
    pair.check_stops("23514")
    pair.there.execute("ALTER PUBLICATION p DROP TABLE x.t, x.control")
    pair.alter("REFRESH PUBLICATION")
    pair.here.execute("ALTER TABLE t DROP CONSTRAINT c")
    pair.alter("ENABLE")
    wait_for(lambda: pair.is_equal("t"))
    for table in "t", "x.control", "x.t":
        pair.check(pair.is_equal(table), f"{table} has its row")


run(check, 15)
