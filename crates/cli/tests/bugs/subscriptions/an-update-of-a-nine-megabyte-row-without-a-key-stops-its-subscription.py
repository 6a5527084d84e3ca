"""A table without a key has a row of 9 MB, which COPY takes. Its updates and its delete must arrive too."""

from _subscriptions import run


def check(pair):
    pair.both("CREATE TABLE t (id int, body text); CREATE VIEW digest AS SELECT id, length(body) FROM t")
    pair.there.execute("INSERT INTO t VALUES (1, repeat('x', 9000000)); ALTER TABLE t REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR TABLE t")
    pair.subscribe("digest")
    for change in "UPDATE t SET id = 2", "UPDATE t SET body = body || 'y'", "DELETE FROM t":
        pair.there.execute(change)
        pair.check_equal("digest")


run(check, 15)
