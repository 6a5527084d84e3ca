"""A portal for a SELECT ... FOR UPDATE returns rows that its transaction wrote between its Bind and its first Execute.

A query's Bind takes its view, but a statement that locks takes another once it has its locks, which is at Execute
(resolve, crates/session/src/session/execute.rs). PostgreSQL returns only the row that was there at the Bind.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = Client(cluster)
    assert client.exchange(query("CREATE TABLE t AS SELECT 1 AS n")) == []
    assert client.exchange(query("BEGIN")) == []
    assert client.exchange(parse("SELECT n FROM t ORDER BY n FOR UPDATE"), bind(portal="p"), SYNC) == []
    assert client.exchange(query("INSERT INTO t VALUES (2)")) == []
    rows = client.exchange(execute("p"), SYNC)
    rig.verdict(rows != ["1"], f"the portal gave {rows}")
