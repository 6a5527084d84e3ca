"""Execute cannot read a cursor that DECLARE made, nor FETCH a portal that Bind made. Both give 34000. In PostgreSQL they are one thing.

Likely cause: the connection keeps the portals, and the session keeps the cursors.
"""

import rig
from _wire import SYNC, Client, bind, execute, parse, query

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = Client(cluster)
    assert client.exchange(query("BEGIN; DECLARE c CURSOR FOR SELECT 1")) == []
    executed = client.exchange(execute("c"), SYNC)
    assert client.exchange(query("ROLLBACK; BEGIN")) == []
    assert client.exchange(parse("SELECT 1"), bind(portal="p"), SYNC) == []
    fetched = client.exchange(query("FETCH p"))
    rig.verdict(executed != ["1"] or fetched != ["1"], f"Execute gave {executed} and FETCH gave {fetched}")
