"""A row that was stored for one parent silently passes to another that has taken over the key, and both transactions commit.

One transaction deletes shipper 1, ON DELETE CASCADE, and stores another shipper 1. Meanwhile a load is stored for the old one.
That is noticed only if the key has more loads than it had. It has not if an older load was deleted since the transaction last looked.
A deferred foreign key stops looking once anybody has deleted any shipper. Any other is open to this while the cascade waits for a row.

Promise: docs/keys.md: "If the loser's CASCADE or SET NULL has missed the new row, or another row has taken over the key, it gets 40001
instead. That holds for every action, and for a deferred key."
Cause: crates/session/src/session/takeovers.rs, `check_late_referrers`, finds the new load, but lets
`reused_keys_have_gained_no_referrers` overrule that by comparing counts. The first count is of a moment before the cascade ran.
Control: the same without the older load.
"""

import rig

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    remover, other = cluster.connect(), cluster.connect()

    def loads_of_the_new_shipper(has_older_load):
        other.execute("""DROP TABLE IF EXISTS load, shipper;
            CREATE TABLE shipper (id int PRIMARY KEY, name text);
            CREATE TABLE load (id int PRIMARY KEY, shipper int REFERENCES shipper ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED);
            INSERT INTO shipper VALUES (1, 'old'), (2, 'second'), (3, 'third')""")
        if has_older_load:
            other.execute("INSERT INTO load VALUES (1, 1)")
        remover.execute("BEGIN; INSERT INTO load VALUES (2, 2)")
        other.execute("DELETE FROM shipper WHERE id = 3")
        other.execute("DELETE FROM load WHERE id = 1")
        remover.execute("DELETE FROM shipper WHERE id = 1; INSERT INTO shipper VALUES (1, 'new')")
        other.execute("INSERT INTO load SELECT 3, id FROM shipper WHERE name = 'old'")
        print("COMMIT gave", rig.attempt(remover, "COMMIT"))
        return rig.attempt(other, "SELECT load.id FROM load JOIN shipper ON shipper.id = shipper WHERE name = 'new'")

    if control := loads_of_the_new_shipper(False):
        rig.undecided(f"the control gave {control}")
    passed = loads_of_the_new_shipper(True)
    rig.verdict(bool(passed), f"the old shipper's loads that now belong to the new one: {passed}")
