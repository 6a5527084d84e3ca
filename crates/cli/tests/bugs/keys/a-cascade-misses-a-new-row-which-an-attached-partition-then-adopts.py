"""ON DELETE CASCADE misses an uncommitted child, which then belongs to another parent that came with ATTACH PARTITION.

A transaction adds a child of the old parent. Another session deletes that parent, and attaches a partition that has another row with its key.
All commit, and the child refers to a row that its transaction never saw. In PostgreSQL the DELETE waits for the child, and removes it.

Promise: docs/keys.md: "If the loser's CASCADE or SET NULL has missed the new row, or another row has taken over the key, it gets 40001".
Cause: crates/session/src/session/takeovers.rs, `check_holders`, returns early unless something has committed under the parent's key lock.
ATTACH brings new keys without that lock (crates/sql/src/define/partitions/keys.rs, `check_keys_of_new_partition`).
Control: if an INSERT stores the key again, the child's COMMIT gets 40001.
"""

import rig


def children_after(cluster, store_again):
    with cluster.connect() as writer, cluster.connect() as other:
        writer.execute("""
            DROP TABLE IF EXISTS parcel, shipper, incoming;
            CREATE TABLE shipper (id int PRIMARY KEY, region int, name text) PARTITION BY LIST (region);
            CREATE TABLE shipper_1 PARTITION OF shipper FOR VALUES IN (1);
            CREATE TABLE incoming (LIKE shipper);
            CREATE TABLE parcel (shipper int REFERENCES shipper ON DELETE CASCADE);
            INSERT INTO shipper VALUES (1, 1, 'old');
            INSERT INTO incoming VALUES (1, 2, 'new')""")
        writer.execute("BEGIN; INSERT INTO parcel VALUES (1)")
        other.execute("SET lock_timeout = '3s'")
        other.execute("DELETE FROM shipper WHERE id = 1")
        rig.attempt(other, store_again)
        return rig.attempt(writer, "COMMIT"), rig.attempt(writer, "SELECT name FROM parcel JOIN shipper ON id = parcel.shipper")


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    if (control := children_after(cluster, "INSERT INTO shipper VALUES (1, 1, 'new')")) != ("40001", []):
        rig.undecided(f"the control gave {control}")
    commit, parents = children_after(cluster, "ALTER TABLE shipper ATTACH PARTITION incoming FOR VALUES IN (2)")
    rig.verdict(parents != [], f"the child's transaction ended with {commit}, and its parents are {parents}")
