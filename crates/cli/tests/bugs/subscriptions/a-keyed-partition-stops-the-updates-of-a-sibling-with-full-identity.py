"""A subscription does not stop for no reason. Here it stops for good at an update whose whole old row was sent.

`as_sent` gives a root one identity for all the partitions that the stream has ever described. After an insert into a keyed one,
the rows of one with REPLICA IDENTITY FULL are found by that key, which is not unique there. The control comes before that insert.
"""

from _subscriptions import run


def check(pair):
    pair.here.execute("CREATE TABLE r (id int, k int, v text)")
    pair.there.execute("""
        CREATE TABLE r (id int, k int, v text) PARTITION BY LIST (k);
        CREATE TABLE r1 PARTITION OF r FOR VALUES IN (1);
        CREATE TABLE r2 PARTITION OF r (PRIMARY KEY (id)) FOR VALUES IN (2);
        ALTER TABLE r REPLICA IDENTITY FULL; ALTER TABLE r1 REPLICA IDENTITY FULL;
        INSERT INTO r VALUES (1, 1, 'a'), (1, 1, 'b');
        CREATE PUBLICATION p FOR TABLE r WITH (publish_via_partition_root)""")
    pair.subscribe("r")
    pair.there.execute("UPDATE r SET v = 'control' WHERE v = 'b'")
    pair.check_equal("r")
    pair.there.execute("INSERT INTO r VALUES (9, 2, 'z'); UPDATE r SET v = 'c' WHERE v = 'a'")
    pair.check_equal("r")


run(check, 15)
