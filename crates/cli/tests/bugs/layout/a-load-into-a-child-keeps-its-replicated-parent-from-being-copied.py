"""A host is added while an INSERT into one table is open. The replicated table that its foreign key refers to gets no new copy until that INSERT ends.

Promise: docs/growth.md: "a long load holds up its own table, and no other", and "keys and foreign keys hold throughout".
Cause: `add_copies` in crates/session/src/spreading/replicated.rs took a lock that conflicts with the INSERT's ROW SHARE.
"""

import rig
from harness.processes import wait_for

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    watcher, loader = cluster.connect(), cluster.connect()
    for name, distribution in ("depot", "REPLICATED"), ("shipper", "BY (id)"):
        watcher.execute(f"CREATE TABLE {name} (id int PRIMARY KEY) DISTRIBUTED {distribution}; INSERT INTO {name} SELECT generate_series(1, 1000)")
    watcher.execute("CREATE TABLE scan (depot int REFERENCES depot, shipper int REFERENCES shipper) DISTRIBUTED BY (shipper)")
    loader.execute("BEGIN; INSERT INTO scan SELECT n, n FROM generate_series(1, 1000) n")
    cluster.options[cluster.options.index("--hosts") + 1] = "4"
    cluster.up()

    WIDE = "SELECT numsegments, (SELECT count(DISTINCT gp_segment_id) FROM shipper) FROM gp_distribution_policy WHERE localoid = 'depot'::regclass"
    if not wait_for(lambda: rig.attempt(watcher, WIDE) == [(4, 4)], 90, every=0.5):
        rig.verdict(True, f"beside the open INSERT into scan, its parents lie on {rig.attempt(watcher, WIDE)} of 4 segments")
    # The same transaction now writes to the parents, by their new layout.
    for name in "depot", "shipper":
        loader.execute(f"INSERT INTO {name} SELECT generate_series(1001, 2000)")
    loader.execute("INSERT INTO scan SELECT n, n FROM generate_series(1, 2000) n; COMMIT")
    cluster.command("rebalance", "--timeout", "120").check_returncode()
    joined = rig.attempt(watcher, "SELECT count(*) FROM scan JOIN depot d ON d.id = depot JOIN shipper s ON s.id = shipper")
    rig.verdict(joined != [(3000,)], f"{joined} of 3000 rows find both of their parents")
