"""A REPEATABLE READ transaction adds or attaches a partition, and clones its tables. The clones have what others have committed
since its snapshot, so they differ from the tables as it reads them. After ATTACH that is so even of a table that is only
referred to. It has added no constraint. Release 0.3.0 cloned the snapshot.

Promise: a statement sees its transaction's snapshot, and a clone has the rows of its source.
Cause: `reorganize` (session/src/session/reorganize.rs) puts every table that one of its checks scans in `validated_storages`: the
default partition, and the tables that foreign keys refer to. `clone_table` takes the latest commit if any storage of its source is there.
Control: the same transaction without the new partition.
"""

import rig

SETUP = """
DROP SCHEMA IF EXISTS billing CASCADE;
CREATE SCHEMA billing;
CREATE TABLE shipper (id int PRIMARY KEY);
CREATE TABLE sale (month int, shipper int REFERENCES shipper) PARTITION BY LIST (month);
CREATE TABLE january PARTITION OF sale FOR VALUES IN (1);
CREATE TABLE other_months PARTITION OF sale DEFAULT;
CREATE TABLE incoming (LIKE sale);
INSERT INTO shipper VALUES (1);
INSERT INTO sale VALUES (1, 1)
"""
CHANGES = ["CREATE TABLE february PARTITION OF sale FOR VALUES IN (2)", "ALTER TABLE sale ATTACH PARTITION incoming FOR VALUES IN (2)"]


def differences(closer, other, change):
    closer.execute(SETUP)
    closer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM sale")
    other.execute("INSERT INTO shipper VALUES (2); UPDATE january SET shipper = 2")
    closer.execute(change)
    found = []
    for table in ("sale", "shipper"):
        if rig.attempt(closer, f"CREATE TABLE closed_{table} CLONE {table}") == "40001":
            break
        source, clone = (sorted(closer.execute(f"TABLE {name}")) for name in (table, f"closed_{table}"))
        if source != clone:
            found.append(f"after {change}, {table} has {source} and its clone {clone}")
    closer.execute("ROLLBACK")
    return found


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    closer, other = (cluster.connect(options="-c search_path=billing") for _ in range(2))
    if found := differences(closer, other, "SELECT"):
        rig.undecided(f"the control fails: {found}")
    found = [difference for change in CHANGES for difference in differences(closer, other, change)]
rig.verdict(found, "\n".join(found) or "each clone has the rows of its source")
