"""A firewall on the leader's host drops the packets of over 1,000 bytes that it sends to the other hosts. Its clients can still reach it.

The others elect a leader. The old one must end its sessions, so that clients which have the printed DSN and retry are served within the minute.
"""

import rig
from _clients_that_retry import Clients
from _machines import Machines, address, sh

with Machines("abcd", segments_per_host=2) as machines:
    clients, leader = Clients(machines), machines.leader()
    others = ", ".join(address(name) for name in machines.names if name != leader)
    rules = f"table inet mtu {{ chain o {{ type filter hook postrouting priority 0; ip daddr {{ {others} }} meta length > 1000 drop; }}; }}"
    sh(*machines.on(leader), "nft", "-f", "-", input=rules, text=True)
    there, elsewhere = clients.waits(leader, 75)
rig.verdict(max(there) > 60, f"the old leader's three clients went {there} s without an answer, and another coordinator's at most {elsewhere} s")
