"""A subscription drops no change unseen. Here published rows never arrive, in the state `following`.

Under FOR ALL TABLES through roots, a table is made on both sides, loaded, and attached to a followed root. `Membership::destination`
passes over the load, since a REFRESH will copy it. But after the ATTACH a REFRESH lists only the root, which needs no copy.
The control refreshes before it attaches.
"""

from _subscriptions import rows, run, wait_for


def check(pair):
    pair.both("CREATE TABLE r (id int, k int) PARTITION BY LIST (k); CREATE TABLE r1 PARTITION OF r FOR VALUES IN (1); CREATE TABLE mark (n int)")
    pair.there.execute("CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
    pair.subscribe("r")
    for k, is_control in (2, True), (3, False):
        pair.both(f"CREATE TABLE r{k} (id int, k int)")
        pair.there.execute(f"INSERT INTO r{k} VALUES (1, {k}); INSERT INTO mark VALUES (1)")
        pair.check_equal("mark")
        if is_control:
            pair.alter("REFRESH PUBLICATION")
            pair.check_equal(f"r{k}")
        pair.both(f"ALTER TABLE r ATTACH PARTITION r{k} FOR VALUES IN ({k})")
        pair.alter("REFRESH PUBLICATION")
        pair.there.execute("INSERT INTO mark VALUES (2)")
        wait_for(lambda: pair.status("state") == "stopped" or pair.is_equal("mark") and pair.status("state") == "following")
        pair.check(pair.status("state") == "stopped" or pair.is_equal("r"), f"it stops or has r{k}'s row, with {rows(pair.here, 'r')}")


run(check, 15)
