"""One host keeps its open connections to the others. New ones pass their handshake, and break once they have carried a little data.

Service should resume within 60 s. Instead no join or write ended, and `status` said healthy.
Cause: only a failed handshake counted against a host (crates/interconnect/src/failed_dials.rs).
WHOM is plain (the default), standby or leader. VERDICT is nftables' word for it: "reject with tcp reset" (the default), or drop.
"""

import os

from _sick_host import endure, filter_peers

RULES = ["tcp flags & syn == syn ct mark set 1", f"meta l4proto tcp ct mark 1 ct bytes > 2000 {os.environ.get('VERDICT', 'reject with tcp reset')}"]

endure(os.environ.get("WHOM", "plain"), lambda machines, victim: filter_peers(machines, victim, *RULES))
