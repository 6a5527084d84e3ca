"""A transaction inserts one row into a staging table, and a load commits the same primary key meanwhile. The transaction then
copies the table, which gives it that key twice, empties it, and commits. Neither gets an error, so the key is billed twice.

Promise: keys hold under races, and of two writers of one key the second to commit gets 23505.
Cause: `check_unlocked_keys_read_by` (session/src/session/unlocked_keys.rs) checked a writer whose own keys are locked only before a
plain write that deletes. It missed reads, TRUNCATE and EXPLAIN ANALYZE, after which the check at COMMIT found no row.
Control: with a DELETE to empty the table, the transaction gets 23505.
"""

import rig

SETUP = """
DROP TABLE IF EXISTS staging, billed;
CREATE TABLE staging (id int PRIMARY KEY);
CREATE TABLE billed (id int)
"""
LOAD = "INSERT INTO staging SELECT generate_series(1, 50000)"


def times_billed(clerk, loader, emptying):
    clerk.execute(SETUP)
    clerk.execute("BEGIN; INSERT INTO staging VALUES (7)")
    loaded = rig.attempt(loader, LOAD)
    # A load that waits for the open writer has kept the key too.
    if loaded not in ("INSERT 0 50000", "55P03"):
        rig.undecided(f"the load gave {loaded}")
    for statement in ("INSERT INTO billed SELECT id FROM staging", emptying, "COMMIT"):
        rig.attempt(clerk, statement)
    return clerk.execute("SELECT count(*) FROM billed WHERE id = 7").fetchone()[0]


with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    clerk, loader = cluster.connect(), cluster.connect(options="-c lock_timeout=1s")
    if times_billed(clerk, loader, "DELETE FROM staging") > 1:
        rig.undecided("the control bills the key twice")
    ways = ["TRUNCATE staging", "DROP TABLE staging", "EXPLAIN ANALYZE DELETE FROM staging"]
    doubled = [way for way in ways if times_billed(clerk, loader, way) > 1]
rig.verdict(doubled, f"the key was billed twice after these: {doubled}")
