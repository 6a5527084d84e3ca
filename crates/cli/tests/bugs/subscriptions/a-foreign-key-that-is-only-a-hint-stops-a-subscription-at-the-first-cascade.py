"""A table here has the publisher's cascading foreign key as a hint. The publisher sends what its cascades did, and that must arrive."""

from _subscriptions import run


def check(pair):
    for side, how in (pair.there, ""), (pair.here, "NOT ENFORCED"):
        side.execute("CREATE TABLE invoice (id int PRIMARY KEY)")
        side.execute(f"CREATE TABLE line (id int PRIMARY KEY, invoice int REFERENCES invoice ON DELETE CASCADE ON UPDATE CASCADE {how})")
    pair.there.execute("INSERT INTO invoice VALUES (1), (2); INSERT INTO line VALUES (1, 1), (2, 2); CREATE PUBLICATION p FOR ALL TABLES")
    pair.subscribe("line")
    for change in "DELETE FROM invoice WHERE id = 1", "UPDATE invoice SET id = 3":
        pair.there.execute(change)
        pair.check_equal("invoice", "line")


run(check, 15)
