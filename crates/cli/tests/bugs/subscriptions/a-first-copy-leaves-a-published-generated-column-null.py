"""PostgreSQL 18 publishes a generated column by an option or by a column list, and the first copy must have it just then."""

from _subscriptions import rows, run


def check(pair):
    for table, how in ("by_option", "WITH (publish_generated_columns = stored)"), ("by_list", "(id, total)"), ("left_out", ""):
        pair.there.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, total int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO {table} VALUES (1)")
        pair.there.execute(f"CREATE PUBLICATION {table} FOR TABLE {table} {how}")
        pair.here.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, total int)")
    pair.subscribe("by_option", "by_list", publications="by_option, by_list, left_out")
    pair.check(rows(pair.here, "left_out") == [(1, None)], "an unpublished column is not copied")
    pair.there.execute("INSERT INTO by_option VALUES (2); INSERT INTO by_list VALUES (2)")
    pair.check_equal("by_option", "by_list")


run(check, 18)
