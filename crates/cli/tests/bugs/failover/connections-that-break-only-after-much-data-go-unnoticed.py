"""A firewall resets each new connection of one host once it has carried 60 kB.

Service should resume within 60 s. Instead every join that moves more than that fails, and `status` says healthy.
Cause: the next trial connection carries less, and so clears the host (crates/interconnect/src/failed_dials.rs).
"""

import time

from _sick_host import IDLE_SECONDS, endure, filter_peers

RULES = ["tcp flags & syn == syn ct mark set 1", "meta l4proto tcp ct mark 1 ct bytes > 60000 reject with tcp reset"]


def inflict(machines, victim):
    machines.connect().execute("INSERT INTO t SELECT (random() * 2e9)::int FROM generate_series(1, 3000000)")
    time.sleep(IDLE_SECONDS)
    filter_peers(machines, victim, *RULES)


endure("plain", inflict)
