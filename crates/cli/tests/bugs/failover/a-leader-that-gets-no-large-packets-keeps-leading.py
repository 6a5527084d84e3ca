"""Packets of over 1,000 bytes from the other hosts are dropped as they reach the leader's. Small ones pass, so no standby stands.

The leader should hand over, and a client that has all three addresses should be served within 60 s. Instead it kept leading:
it hands over only to a standby that has relayed its heartbeats, and their replies are large.
"""

import time
from contextlib import suppress

import _machines
import psycopg
import rig

QUERY = "SELECT m FROM t"

# With fewer segments, all the relayed replies would fit in one small packet.
with _machines.Machines("abcd", segments_per_host=4) as cluster:
    cluster.connect().execute("CREATE TABLE t AS SELECT i, md5(i::text) m FROM generate_series(1, 20000) g(i) DISTRIBUTED BY (i)")
    leader = cluster.leader()
    others = ", ".join(_machines.address(name) for name in cluster.names if name != leader)
    rules = f"table inet mtu {{ chain i {{ type filter hook input priority 0; ip saddr {{ {others} }} meta length > 1000 drop; }}; }}"
    _machines.sh(*cluster.on(leader), "nft", "-f", "-", input=rules, text=True)

    def is_served():
        with suppress(psycopg.Error), cluster.connect(options="-c statement_timeout=10s") as client:
            return len(client.execute(QUERY).fetchall()) == 20000

    began = time.monotonic()
    has_recovered = _machines.eventually(lambda: is_served() and cluster.leader() not in (None, leader), 60)
    rig.verdict(not has_recovered, f"{leader} led, and after {time.monotonic() - began:.0f} s {cluster.leader()} leads")
