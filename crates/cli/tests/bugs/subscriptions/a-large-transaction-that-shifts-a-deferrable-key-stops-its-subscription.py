"""One statement shifts a deferrable key in more rows than are applied at once, so the key does not hold between two sets."""

from _subscriptions import run


def check(pair):
    for table, columns, identity in (
        ("by_key", "id int PRIMARY KEY, position int UNIQUE DEFERRABLE", "DEFAULT"),
        ("whole", "id int, position int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED", "FULL"),
    ):
        pair.both(f"CREATE TABLE {table} ({columns}, filler text); CREATE VIEW {table}_sum AS SELECT count(*), sum(id::bigint * position) FROM {table}")
        pair.there.execute(f"INSERT INTO {table} SELECT n, n, repeat('x', 20000) FROM generate_series(1, 2000) n")
        pair.there.execute(f"ALTER TABLE {table} REPLICA IDENTITY {identity}")
    pair.there.execute("CREATE PUBLICATION p FOR ALL TABLES")
    pair.subscribe("by_key_sum", "whole_sum")
    for table in "by_key", "whole":
        pair.there.execute(f"UPDATE {table} SET position = position + 1")
        pair.check_equal(f"{table}_sum")


run(check, 15)
