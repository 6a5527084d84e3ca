"""A table that has gained a column with a default of 40 KB can never be spread, so `retire` and `rebalance` never end.

So it is for a table with rows of 35 MB, which UPDATEs have filled a column at a time. Queries read both tables. Any role that may create a table can make one.
The retirement cannot be called off, and no copy leaves the host until every table has moved.

Promise: docs/growth.md: tables "spread over the new number of segments by themselves"; docs/deploy.md: `retire` "returns when the cluster is whole without the host".
Cause: the plan of crates/session/src/spreading/queries.rs, `move_strays` sends whole rows through a motion. A scan gives 4,096 rows at once whatever a missing column's value
takes, and that value is then spelled out for all of them (53200). crates/interconnect/src/streams.rs, `check_size` refuses a row of over 32 MiB, which an UPDATE's patch never meets (54000).
Control: with CONTROL=1 the values are a tenth as long, and the host is retired within seconds.
"""

import os

import rig

SCALE = 1 if "CONTROL" in os.environ else 10

with rig.Cluster(hosts=4, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE contract AS SELECT generate_series(1, 20000) AS id DISTRIBUTED BY (id)")
    # To refuse the statement that makes such rows would be right too.
    rig.attempt(session, f"ALTER TABLE contract ADD terms text DEFAULT '{'x' * 4000 * SCALE}'")
    session.execute("CREATE TABLE claim AS SELECT generate_series(1, 8) AS id DISTRIBUTED BY (id)")
    for number in range(5):
        session.execute(f"ALTER TABLE claim ADD page{number} text")
        rig.attempt(session, f"UPDATE claim SET page{number} = id || repeat('a', {700_000 * SCALE})")
    retired = cluster.command("retire", "--host", "h3", "--timeout", "90")
    rig.verdict(retired.returncode, retired.stderr or "the host is retired")
