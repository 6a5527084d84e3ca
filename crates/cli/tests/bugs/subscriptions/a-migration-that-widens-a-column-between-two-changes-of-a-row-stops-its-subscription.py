"""One transaction changes a row, widens a column so that its values print otherwise, and changes the row again."""

from _subscriptions import run


def check(pair):
    pair.here.execute("CREATE TABLE t (id int PRIMARY KEY, amount numeric(12,4)); CREATE TABLE keyed (amount numeric(12,4) PRIMARY KEY, id int)")
    pair.there.execute("""
        CREATE TABLE t (id int PRIMARY KEY, amount numeric(10,2)); ALTER TABLE t REPLICA IDENTITY FULL;
        CREATE TABLE keyed (amount numeric(10,2) PRIMARY KEY, id int);
        INSERT INTO t VALUES (1, NULL); INSERT INTO keyed VALUES (0, 1); CREATE PUBLICATION p FOR ALL TABLES""")
    pair.subscribe("t", "keyed")
    for table in "t", "keyed":
        pair.there.execute(f"UPDATE {table} SET amount = 1; ALTER TABLE {table} ALTER amount TYPE numeric(12,4); UPDATE {table} SET amount = amount * 1.0825")
        pair.check_equal(table)


run(check, 15)
