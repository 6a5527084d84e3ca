"""The leader's host is held to 100 kbit/s each way.

The others elect a leader. The old one must end its sessions, so that clients which have the printed DSN and retry are served within the minute.
"""

import rig
from _clients_that_retry import Clients
from _machines import Machines, sh

SHAPE = "root tbf rate 100kbit burst 16k latency 400ms".split()

with Machines("abcd", segments_per_host=2) as machines:
    clients, leader = Clients(machines), machines.leader()
    sh(*machines.on(leader), "tc", "qdisc", "add", "dev", "eth0", *SHAPE)
    sh("tc", "qdisc", "add", "dev", f"to-{leader}", *SHAPE)
    there, elsewhere = clients.waits(leader, 75)
rig.verdict(max(there) > 60, f"the old leader's three clients went {there} s without an answer, and another coordinator's at most {elsewhere} s")
