"""A portal's dates kept the old time zone, though it had changed between two Executes.

Cause: the rows are computed ahead, and Execute did not check that what they depend on is unchanged. A refusal (0A000) passes.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

SETUP = "CREATE TABLE scan AS SELECT timestamptz '2024-01-31 20:00+00' AS at FROM generate_series(1, 2); SET app.depot = 'north'"
CHANGES = {
    "current_setting('app.depot')": ("SET LOCAL app.depot = 'south'", "south"),
    "at::date": ("SET LOCAL TimeZone = 'Asia/Tokyo'", "2024-02-01"),
}

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = Client(cluster)
    client.exchange(query(SETUP))
    wrong = []
    for output, (change, expected) in CHANGES.items():
        for earlier in [], [execute("p", 1)]:
            client.exchange(query("BEGIN"))
            client.exchange(parse(f"SELECT {output} FROM scan"), bind(portal="p"), *earlier, SYNC)
            client.exchange(query(change))
            rows = client.exchange(execute("p"), SYNC)
            if set(rows) not in ({expected}, {"0A000"}):
                wrong.append((output, rows))
            client.exchange(query("ROLLBACK"))
    rig.verdict(wrong, f"the portals that gave other rows: {wrong}")
