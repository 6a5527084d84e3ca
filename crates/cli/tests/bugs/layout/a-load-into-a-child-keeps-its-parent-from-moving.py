"""A host is added while an INSERT into one table is open. The table that its foreign key refers to does not spread until that INSERT ends.

Promise: docs/growth.md: "a long load holds up its own table, and no other".
Cause: the INSERT holds ROW SHARE on the referenced table. `check_writers_know` in crates/session/src/spreading/mod.rs waits for all of
`lockers_of` that table, whatever their mode.
Control: with CONTROL=1 there is no foreign key, and the other table spreads.
"""

import os

import rig
from harness.processes import wait_for

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    watcher, loader = cluster.connect(), cluster.connect()
    watcher.execute("CREATE TABLE shipper (id int PRIMARY KEY); INSERT INTO shipper SELECT generate_series(1, 1000)")
    watcher.execute(f"CREATE TABLE scan (id int, shipper int {'' if 'CONTROL' in os.environ else 'REFERENCES shipper'})")
    loader.execute("BEGIN; INSERT INTO scan VALUES (1, 1)")
    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    cluster.up()

    def width():
        return rig.attempt(watcher, "SELECT count(DISTINCT gp_segment_id) FROM shipper")

    has_spread = wait_for(lambda: width() == [(4,)], 60, every=0.5)
    rig.verdict(not has_spread, f"beside the open INSERT into scan, the rows of shipper lie on {width()} of 4 segments")
