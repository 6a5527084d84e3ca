"""The same rows' changes begin to come under the root's name, or under the partition's again. That stops the subscription, and the remedy works."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (n int) PARTITION BY RANGE (n); CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (10)")
    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("t")
    switch = "ALTER PUBLICATION p SET (publish_via_partition_root = {})".format
    pair.there.execute(switch(True))
    pair.there.execute("INSERT INTO t VALUES (2)")
    pair.check_stops("42P01", "followed by itself")
    pair.alter("REFRESH PUBLICATION")
    pair.check_stops("55000", "earlier copy")
    pair.here.execute("TRUNCATE t; ALTER SUBSCRIPTION s ENABLE")
    pair.check_equal("t")

    # Without a copy, the partition goes on where the root ends.
    pair.alter("DISABLE")
    pair.there.execute(f"INSERT INTO t VALUES (3); {switch(False)}; TRUNCATE t; INSERT INTO t VALUES (4)")
    pair.alter("REFRESH PUBLICATION WITH (copy_data = false)")
    pair.alter("ENABLE")
    pair.check_equal("t")

    # A REFRESH does not hide a switch that has been taken back.
    pair.alter("DISABLE")
    pair.there.execute(f"{switch(True)}; INSERT INTO t VALUES (5); {switch(False)}")
    pair.alter("REFRESH PUBLICATION")
    pair.alter("ENABLE")
    pair.check_stops("42P01", "followed by itself")


run(check, 15, 18)
