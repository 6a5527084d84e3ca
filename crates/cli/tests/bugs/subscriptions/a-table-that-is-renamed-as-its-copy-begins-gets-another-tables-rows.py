"""The publisher swaps the names of two tables, in a transaction that is open at the first copy's snapshot. Each must get its own rows."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE a (v text); CREATE TABLE b (v text)")
    pair.there.execute("INSERT INTO a VALUES ('a1'); INSERT INTO b VALUES ('b1'); CREATE PUBLICATION p FOR TABLE a, b")
    pair.both("CREATE VIEW first AS TABLE a; CREATE VIEW second AS TABLE b")
    pair.here.execute(pair.creation(options="WITH (enabled = false)"))
    with pair.open_at_snapshot() as swapping:
        swapping.execute("ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b")
    pair.there.execute("INSERT INTO first VALUES ('a2'); INSERT INTO second VALUES ('b2')")
    pair.check_equal("first", "second")


run(check, 15, 18)
