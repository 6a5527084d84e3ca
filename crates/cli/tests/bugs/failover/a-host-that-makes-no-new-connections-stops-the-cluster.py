"""One host keeps its open connections to the others, but new ones fail. Clients can still connect.

Service should resume within 60 s, and `status` should blame that host until it is well. Instead no join or write ended, and `status` said healthy.
WHOM is leader (the default), standby or plain. HOW=dials (the default) fails the connections that it opens, HOW=accepts those that it takes, and
HOW=both both. VERDICT is nftables' word for it: drop (the default), or for instance reject. HOW=ports leaves it no local port to dial from.
"""

import os

from _machines import sh
from _sick_host import endure, filter_peers

HOW = os.environ.get("HOW", "dials")
FLAGS = {"dials": "(syn | ack) == syn | ack", "accepts": "(syn | ack) == syn", "both": "syn == syn"}


def inflict(machines, victim):
    if HOW == "ports":
        sh(*machines.on(victim), "sysctl", "-q", "net.ipv4.ip_local_reserved_ports=32768-60999")
    else:
        filter_peers(machines, victim, f"tcp flags & {FLAGS[HOW]} {os.environ.get('VERDICT', 'drop')}")


endure(os.environ.get("WHOM", "leader"), inflict)
