"""A standby's host is drained, and then its firewall stops its own dials to the others' ports for query results.

No query needs that host, so the other two coordinators should go on serving. Instead the other standby refused every client.
Cause: a drained host's dials counted like any other's (crates/coordinator/src/checkups.rs).
"""

import time

import rig
from _machines import Machines, address, eventually, sh

QUERY, ANSWER = "SELECT count(*) FROM t WHERE i % 2 = 0", [(500,)]

with Machines() as machines:
    machines.connect().execute("CREATE TABLE t AS SELECT i FROM generate_series(1, 1000) g(i)")
    leader = machines.leader()
    drained = next(name for name in "abc" if name != leader)
    machines.command("drain", "--host", drained, timeout=300).check_returncode()
    rule = f"ip daddr != {address(drained)} tcp dport 5434 reject with tcp reset"
    sh(*machines.on(drained), "nft", "-f", "-", input=f"table inet wall {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}", text=True)
    # More than twice as long as a verdict takes.
    time.sleep(25)
    refusing = [name for name in "abc" if name != drained and not eventually(lambda: machines.attempt(QUERY, name) == ANSWER, 60)]
    rig.verdict(refusing, f"of the two other coordinators, these served nothing: {refusing}")
