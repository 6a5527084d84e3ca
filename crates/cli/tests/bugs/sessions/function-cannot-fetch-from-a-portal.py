"""A function can FETCH from a cursor that the client declared, but not from a portal that it bound. In PostgreSQL they are one thing.

Cause: the connection keeps the portals, and a function's statements see only the session's cursors.
"""

import rig
from _wire import SYNC, Client, bind, parse, query

FETCH = "DO $$ DECLARE n int; BEGIN EXECUTE 'FETCH p' INTO n; ASSERT n = 1; END $$"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    client = Client(cluster)
    assert client.exchange(query(f"BEGIN; DECLARE p CURSOR FOR SELECT 1; {FETCH}")) == []
    assert client.exchange(query("ROLLBACK; BEGIN")) == []
    assert client.exchange(parse("SELECT 1"), bind(portal="p"), SYNC) == []
    fetched = client.exchange(query(FETCH))
    rig.verdict(fetched != [], f"the function's FETCH gave {fetched}")
