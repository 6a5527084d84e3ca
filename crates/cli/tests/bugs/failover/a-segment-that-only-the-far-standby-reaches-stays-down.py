"""The leader is cut from one standby. Then it and the other standby are cut from both hosts of a segment.

The far standby reaches every segment and a majority, so the leadership must come to it. The segment stayed down for as long as the cuts lasted.
"""

import _machines
import rig
from _machines import address, eventually, sh

with _machines.Machines("abcdefg") as machines:

    def cut(one, other):
        sh(*machines.on(one), "ip", "route", "add", "blackhole", address(other))
        sh(*machines.on(other), "ip", "route", "add", "blackhole", address(one))

    def answers():
        return any(machines.attempt("SELECT count(*) FROM t WHERE random() < 2", on=host) == [(100,)] for host in "abc")

    machines.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS id DISTRIBUTED BY (id)")
    leader = machines.leader()
    near, far = (host for host in "abc" if host != leader)
    cut(leader, far)
    eventually(lambda: False, 12)
    for host in (leader, near):
        for home in "ef":
            cut(host, home)
    has_answered = eventually(answers, 90)
    rig.verdict(not has_answered, f"the segment {'answers' if has_answered else 'gave no answer for 90 s'}")
