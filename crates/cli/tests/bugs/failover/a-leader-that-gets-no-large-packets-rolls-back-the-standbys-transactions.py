"""Packets of over 1,000 bytes are dropped as they reach the leader's host. Both standbys are well.

Their open transactions must go on under the next leader. The old one takes them for silent, and rolls those back, before it hands over.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import _machines
import rig


def outcomes_of(cluster):
    leader = cluster.leader()
    standbys = [name for name in "abc" if name != leader]
    cluster.connect().execute("CREATE TABLE parcel AS SELECT i AS id, 0 AS weight FROM generate_series(1, 2000) i DISTRIBUTED BY (id)")
    sessions = [cluster.connect(on=name, options="-c statement_timeout=90s") for name in standbys]
    for number, session in enumerate(sessions):
        session.execute(f"BEGIN; INSERT INTO parcel VALUES (-{number}, 0)")
    others = ", ".join(_machines.address(name) for name in cluster.names if name != leader)
    rules = f"table inet mtu {{ chain i {{ type filter hook input priority 0; ip saddr {{ {others} }} meta length > 1000 drop; }}; }}"
    _machines.sh(*cluster.on(leader), "nft", "-f", "-", input=rules, text=True)

    def finish(number):
        # The locks of 500 rows make one large request.
        steps = [f"UPDATE parcel SET weight = 1 WHERE id > 0 AND id % 4 = {number}", "COMMIT"]
        return [rig.attempt(sessions[number], step) for step in steps]

    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        outcomes = list(pool.map(finish, range(2)))
    _machines.sh(*cluster.on(leader), "nft", "delete", "table", "inet", "mtu")
    logs = "".join(path.read_text() for path in (cluster.dir / leader).glob("logs/coordinator*"))
    return outcomes, f"after {time.monotonic() - began:.0f} s, and the leader called a standby silent {logs.count('is silent, so')} times"


RIGHT = [["UPDATE 500", "COMMIT"]] * 2
with _machines.Machines("abcd", segments_per_host=2) as cluster:
    outcomes, how = outcomes_of(cluster)
    rig.verdict(outcomes != RIGHT, f"the two standbys' UPDATE and COMMIT gave {outcomes} {how}")
