"""A firewall on the leader's host drops what the one host without a coordinator sends to its port for query results.

The standbys could serve, so a client that has all three addresses should be served within 60 s. Instead its query is run again and again,
and `status` says healthy. Cause: only the coordinators tried that port (crates/interconnect/src/failed_dials.rs).
"""

import os
import time

import rig
from _machines import Machines, address, sh

QUERY, ANSWER = "SELECT count(*) FROM t WHERE i % 2 = 0", [(500,)]

with Machines() as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    leader = machines.leader()
    rule = f"ip saddr {address('d')} tcp dport 5434 drop"
    sh(*machines.on(leader), "nft", "-f", "-", input=f"table inet wall {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}", text=True)
    leader_first = sorted("abc", key=lambda name: name != leader)
    os.environ["PGOPTIONS"] = "-c statement_timeout=10s -c ledgerline.disabled_rules=mirror_reads"
    deadline = time.monotonic() + 60
    while (answer := machines.attempt(QUERY, leader_first)) != ANSWER and time.monotonic() < deadline:
        time.sleep(1)
    rig.verdict(answer != ANSWER, f"the last try gave {answer}; healthy is {machines.status().get('healthy')}")
