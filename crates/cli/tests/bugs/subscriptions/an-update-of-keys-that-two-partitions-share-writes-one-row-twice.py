"""Each change lands exactly once, or the subscription stops.

A root without a key is published over partitions that each have one, so its identity is theirs, and is not unique in the root.
Two updates name the same old identity and give different new ones.
The control has different keys in the two partitions.
"""

from _subscriptions import rows, run, wait_for


def check(pair):
    pair.here.execute("CREATE TABLE r (id int, k int, v text)")
    pair.there.execute("""
        CREATE TABLE r (id int NOT NULL, k int, v text) PARTITION BY LIST (k);
        CREATE TABLE r1 PARTITION OF r (PRIMARY KEY (id)) FOR VALUES IN (1);
        CREATE TABLE r2 PARTITION OF r (PRIMARY KEY (id)) FOR VALUES IN (2);
        INSERT INTO r VALUES (1, 1, 'a'), (1, 2, 'b'), (2, 1, 'control'), (3, 2, 'control');
        CREATE PUBLICATION p FOR TABLE r WITH (publish_via_partition_root)""")
    pair.subscribe("r")
    pair.there.execute("UPDATE r SET id = id + 100 * k WHERE v = 'control'")
    pair.check_equal("r")
    pair.there.execute("UPDATE r SET id = id + 100 * k WHERE id = 1")
    wait_for(lambda: pair.status("state") == "stopped" or not pair.here.execute("SELECT 1 FROM r WHERE id = 1").fetchall())
    pair.check(pair.status("state") == "stopped" or pair.is_equal("r"), f"it stops or is right, with {rows(pair.here, 'r')}")


run(check, 15)
