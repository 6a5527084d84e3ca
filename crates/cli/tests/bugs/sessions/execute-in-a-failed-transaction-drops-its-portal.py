"""An Execute that is refused with 25P02 drops its portal, so it gives 34000 after ROLLBACK TO. PostgreSQL keeps a portal that is older than the savepoint.

Likely cause: any error of an Execute ends the portal, even if it never began to run.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = Client(cluster)
    assert client.exchange(query("BEGIN")) == []
    assert client.exchange(parse("SELECT 1"), bind(portal="p"), SYNC) == []
    assert client.exchange(query("SAVEPOINT s")) == []
    assert client.exchange(query("SELECT 1 / 0")) == ["22012"]
    assert client.exchange(execute("p"), SYNC) == ["25P02"]
    assert client.exchange(query("ROLLBACK TO s")) == []
    rows = client.exchange(execute("p"), SYNC)
    rig.verdict(rows != ["1"], f"the portal gave {rows}")
