"""When a segment can track no more files, a transaction of DELETEs that would rid it of them fails with 54000.

Promise: `Footprint::admit_deletes`: deleting rows is a way to be rid of files, and is refused only if deletes are the trouble.
Cause: `Store::admit_deletes` (crates/storage/src/committing.rs) asks the role's share first, which is a 64th of the limit on a full copy.
Control: with CONTROL=1 each DELETE commits by itself.
"""

import os

import rig

TABLES = 100

with rig.Cluster("--segment-memory", "128MiB", hosts=3, segments_per_host=1) as cluster:
    db = cluster.connect()
    db.execute("CREATE TABLE scan (shipper int, day int) DISTRIBUTED BY (shipper) PARTITION BY RANGE (day) (START (0) END (100) EVERY (1))")
    db.execute("INSERT INTO scan SELECT 1, generate_series(0, 99)")
    if not any(rig.attempt(db, f"CREATE TABLE scan{number} CLONE scan") == "54000" for number in range(1000)):
        rig.undecided("the segment did not fill")
    db.execute("SELECT" if "CONTROL" in os.environ else "BEGIN")
    outcomes = [rig.attempt(db, f"DELETE FROM scan{number} WHERE day < 95") for number in range(TABLES)]
    rig.verdict("54000" in outcomes, f"{outcomes.count('DELETE 95')} of {TABLES} DELETEs ran: {set(outcomes)}")
