"""A firewall on one host admits no connection from another, but lets its own connections to that one through. The leader hears both.

As when two hosts cannot reach each other, one should give up its primaries, and service resume within 60 s. Instead no query that moves rows
ended, and `status` said healthy. Cause: a cut was believed only if both ends reported it (crates/protocol/src/failure_detector/cuts.rs).
"""

import time

import rig
from _machines import Machines, address, eventually, sh

JOIN = "SELECT count(*) FROM t x JOIN t y ON x.i = y.j"

with Machines("abcde") as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT i, 100001 - i AS j FROM generate_series(1, 100000) g(i) DISTRIBUTED BY (i)")
    session = machines.connect(machines.leader(), options="-c statement_timeout=20s")
    rule = f"ip saddr {address('d')} tcp dport 5441-5444 drop"
    sh(*machines.on("e"), "nft", "-f", "-", input=f"table inet wall {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}", text=True)
    began = time.monotonic()
    is_served = eventually(lambda: rig.attempt(session, JOIN) == [(100000,)], 55)
    rig.verdict(not is_served, f"after {time.monotonic() - began:.0f} s, a join has {'an' if is_served else 'no'} answer; healthy is {machines.status()['healthy']}")
