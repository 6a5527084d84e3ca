"""The backlog truncates a followed table together with one that refers to it, and that has yet to be copied."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE parent (id int PRIMARY KEY)")
    pair.there.execute("INSERT INTO parent VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
    pair.subscribe("parent")
    child = "CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent)"
    pair.there.execute(f"{child}; INSERT INTO child VALUES (1, 1)")
    pair.there.execute("TRUNCATE parent, child; INSERT INTO parent VALUES (2); INSERT INTO child VALUES (2, 2)")
    pair.check_stops("42P01")
    pair.here.execute(child)
    pair.alter("REFRESH PUBLICATION")
    pair.check_equal("parent", "child")


run(check, 15)
