"""A copy does not add to a table that this subscription has filled before. Here it doubles each row, in the state `following`.

A partition of a followed root is detached on both sides, and FOR ALL TABLES then publishes it by itself. The root stays listed,
so it is no former table, and `check_has_no_earlier_rows` knows nothing of the partition. The control is emptied here first.
"""

from _subscriptions import rows, run, wait_for


def check(pair):
    pair.both("""
        CREATE TABLE r (id int, k int) PARTITION BY LIST (k);
        CREATE TABLE control PARTITION OF r FOR VALUES IN (1);
        CREATE TABLE old PARTITION OF r FOR VALUES IN (2);
        CREATE TABLE rest PARTITION OF r FOR VALUES IN (3);
        CREATE TABLE mark (n int)""")
    pair.there.execute("INSERT INTO r VALUES (1, 1), (2, 2); CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
    pair.subscribe("r")
    for table in "control", "old":
        pair.both(f"ALTER TABLE r DETACH PARTITION {table}")
        pair.here.execute("TRUNCATE control" if table == "control" else "SELECT")
        pair.alter("REFRESH PUBLICATION")
        pair.there.execute("INSERT INTO mark VALUES (1)")
        wait_for(lambda: pair.status("state") == "stopped" or pair.is_equal("mark") and pair.status("state") == "following")
        pair.check(pair.is_equal(table), f"{table} has each row once, with {rows(pair.here, table)}")


run(check, 15)
