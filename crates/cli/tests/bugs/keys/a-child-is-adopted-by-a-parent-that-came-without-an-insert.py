"""An uncommitted child outlives the DELETE of its parent, if a change of partitions brings another row with that key.

Promise: docs/keys.md: "If the loser's CASCADE or SET NULL has missed the new row, or another row has taken over the key, it gets 40001".
Cause: `check_holders` in crates/session/src/session/takeovers.rs looked for new holders of a key only among newly stored rows.
Control: the child of a parent that stays commits, whatever has happened to the partitions.
"""

import rig

SETUP = """
    DROP TABLE IF EXISTS parcel, shipper, incoming;
    CREATE TABLE shipper (id int PRIMARY KEY, region int) DISTRIBUTED BY (id) PARTITION BY LIST (region) (PARTITION a VALUES (1), PARTITION b VALUES (2));
    CREATE TABLE incoming (LIKE shipper) DISTRIBUTED BY ({});
    CREATE TABLE parcel (shipper int REFERENCES shipper ON DELETE CASCADE DEFERRABLE);
    INSERT INTO shipper VALUES (1, 1), (2, 1);
    INSERT INTO incoming VALUES (1, 3)"""
DELETE = "DELETE FROM shipper WHERE id = 1"
ATTACH = "ALTER TABLE shipper ATTACH PARTITION incoming FOR VALUES IN (3)"
INSERT = "INSERT INTO parcel VALUES ({})"
# The incoming table's distribution key, what the writer does first, what the other does, and what the writer does then.
CASES = {
    "in one transaction": ("id", f"BEGIN; {INSERT}", f"{DELETE}; {ATTACH}", "SELECT"),
    "copied": ("region", f"BEGIN; {INSERT}", f"{DELETE}; COMMIT; {ATTACH}", "SELECT"),
    "deferred": ("id", f"BEGIN; SET CONSTRAINTS ALL DEFERRED; {INSERT}", f"{DELETE}; COMMIT; {ATTACH}", "SELECT"),
    "before another child": ("id", f"BEGIN; {INSERT}", f"{DELETE}; COMMIT; {ATTACH}", INSERT.format(2)),
}


def outcome(writer, other, case, parent):
    distribution, first, meanwhile, then = case
    other.execute(SETUP.format(distribution))
    writer.execute(first.format(parent))
    other.execute(meanwhile)
    ends = [rig.attempt(writer, then.format(parent)), rig.attempt(writer, "COMMIT")]
    return "40001" if "40001" in ends else ends[1]


with rig.Cluster(hosts=3, segments_per_host=1) as cluster, cluster.connect() as writer, cluster.connect() as other:
    found = {name: [outcome(writer, other, case, parent) for parent in (1, 2)] for name, case in CASES.items()}
    rig.verdict(any(ends != ["40001", "COMMIT"] for ends in found.values()), f"a child of the deleted parent, and one of another: {found}")
