"""One transaction deletes 9,990 rows from each of many referenced tables. Its COMMIT takes 4 MiB of the leader's memory for each table.
With 250 tables the leader reaches its cap, and the COMMIT fails with 53200.

Promise: crates/coordinator/src/locks/rows.rs: row locks and marks "take bounded memory".
Cause: `reserve_rows` in crates/coordinator/src/locks/batch.rs limits each batch of marks, but not their sum.
Control: the same deletes, each in a transaction of its own.
"""

import rig

TABLES = range(50)
MAX_MIB = 100

with rig.Cluster(hosts=3, segments_per_host=1) as cluster, cluster.connect() as db:
    for n in TABLES:
        db.execute(f"CREATE TABLE shipper{n} (id int PRIMARY KEY); INSERT INTO shipper{n} SELECT generate_series(-9990, 9990)")
        db.execute(f"CREATE TABLE parcel{n} (shipper int REFERENCES shipper{n})")
    [leader] = cluster.processes(role="coordinator")
    before = rig.peak_mib(leader)
    for n in TABLES:
        db.execute(f"DELETE FROM shipper{n} WHERE id < 0")
    apart = rig.peak_mib(leader)
    if apart - before > MAX_MIB:
        rig.undecided(f"the control took {apart - before} MiB")
    db.execute("BEGIN")
    for n in TABLES:
        db.execute(f"DELETE FROM shipper{n} WHERE id > 0")
    end = rig.attempt(db, "COMMIT")
    together = rig.peak_mib(leader)
    rig.verdict(end != "COMMIT" or together - apart > MAX_MIB, f"{end}; the leader's peak was {before}, {apart} and {together} MiB")
