"""A table that has gained a column with a default of 40 KB is never spread, so `retire` never ends.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves".
Cause: crates/session/src/spreading/partition.rs sized a step only by its time, and repeated one that had failed with 53200 at the same size.
"""

import rig

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    with cluster.connect() as session:
        session.execute("CREATE TABLE contract AS SELECT generate_series(1, 20000) AS id DISTRIBUTED BY (id)")
        session.execute(f"ALTER TABLE contract ADD terms text DEFAULT '{'x' * 40000}'")
    retired = cluster.command("retire", "--host", "h3", "--timeout", "120")
    if retired.returncode:
        rig.verdict(True, retired.stderr)
    rows = rig.attempt(cluster.connect(), "SELECT count(*), sum(id) FROM contract")
    rig.verdict(rows != [(20000, 200010000)], f"the host is retired, and the table gives {rows}")
