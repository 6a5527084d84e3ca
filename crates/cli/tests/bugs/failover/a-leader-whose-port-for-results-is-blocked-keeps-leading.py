"""A firewall on the leader's host drops what the other hosts send to its port for query results. All its other ports are open.

The standbys could serve, so a client that has all three addresses should be served within 60 s. Instead its query is run again and again,
and `status` says healthy. Cause: nothing tried that port, except the queries (crates/interconnect/src/failed_dials.rs).
"""

import os
import time

import rig
from _machines import Machines, address, eventually, sh

QUERY, ANSWER = "SELECT count(*) FROM t WHERE i % 2 = 0", [(500,)]

with Machines() as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    leader = machines.leader()
    rule = f"ip saddr != {address(leader)} tcp dport 5434 drop"
    sh(*machines.on(leader), "nft", "-f", "-", input=f"table inet wall {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}", text=True)
    leader_first = sorted("abc", key=lambda name: name != leader)
    os.environ["PGOPTIONS"] = "-c statement_timeout=10s"
    deadline = time.monotonic() + 60
    while (answer := machines.attempt(QUERY, leader_first)) != ANSWER and time.monotonic() < deadline:
        time.sleep(1)
    is_said_to_fail = eventually(lambda: any(it["host"] == leader and it["state"] == "failing" for it in machines.status()["processes"]), 30)
    sh(*machines.on(leader), "nft", "delete", "table", "inet", "wall")
    is_back = machines.await_health() and eventually(lambda: machines.attempt(QUERY, leader) == ANSWER, 30)
    seen = f"the last try gave {answer}; status called it failing: {is_said_to_fail}; it served again once the port was open: {is_back}"
    rig.verdict(answer != ANSWER or not is_said_to_fail or not is_back, seen)
