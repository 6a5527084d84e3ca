"""A subscription moves to another publication while a transaction is open, which wrote before that one had the table, or existed."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q")
    pair.subscribe("t")
    slow = pair.connect_there(autocommit=False)
    for n, former, publishing, new in (10, "p", "ALTER PUBLICATION q ADD TABLE t", "q"), (20, "q", "CREATE PUBLICATION r FOR TABLE t", "r"):
        slow.execute(f"INSERT INTO t VALUES ({n})")
        pair.there.execute(publishing)
        slow.execute(f"INSERT INTO t VALUES ({n + 1})")
        pair.alter_beside(f"SET PUBLICATION {new}", slow)
        pair.there.execute(f"DROP PUBLICATION {former}")
        pair.there.execute(f"INSERT INTO t VALUES ({n + 2})")
        pair.check_equal("t")


run(check, 15, 18)
