"""A standby's host is held to 100 kbit/s each way. It keeps its sessions, whose statements hang.

Promise: service resumes within 60 seconds for a client that uses the printed DSN and retries.
Cause: some of its renewals get through, and each set the count of bad checks back.
Control: the clients of the other two coordinators are served throughout.
"""

from _machines import sh
from _poor_link import endure


def impair(machines, victim):
    def shape(verb, *how):
        sh(*machines.on(victim), "tc", "qdisc", verb, "dev", "eth0", "root", *how)
        sh("tc", "qdisc", verb, "dev", f"to-{victim}", "root", *how)

    shape("add", "tbf", "rate", "100kbit", "burst", "16k", "latency", "50ms")
    return lambda: shape("del")


endure(impair, trials=1)
