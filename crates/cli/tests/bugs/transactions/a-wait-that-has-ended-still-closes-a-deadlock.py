"""A write on a standby is cancelled while it waits for a sequence, and the standby's packets to the leader are lost for a moment.

Once its client has the error, the sequence's holder should be able to write the same table. Instead it got 40P01.
Cause: the error was sent before the leader had heard of the rollback (crates/frontend/src/conversation/mod.rs).
"""

import subprocess

import rig
from _machines import Machines, address, eventually, sh

WRITE = "UPDATE t SET n = nextval('s')"
WAITERS = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'UPDATE%' AND now() - query_start > '2 s'"

with Machines("abc") as machines:
    leader = machines.leader()
    standby = "abc".replace(leader, "")[0]
    holder = machines.connect(leader)
    waiter = machines.connect(standby)
    holder.execute("CREATE TABLE t AS SELECT i, 0 AS n FROM generate_series(1, 100) i DISTRIBUTED BY (i); CREATE SEQUENCE s")
    holder.execute("BEGIN; ALTER SEQUENCE s INCREMENT 2")
    waiter.pgconn.send_query(WRITE.encode())
    if not eventually(lambda: machines.attempt(WAITERS, leader) == [(1,)], 30):
        rig.undecided("the write did not wait")

    rule = f"ip saddr {address(standby)} tcp dport 5434 drop"
    sh(*machines.on(leader), "nft", f"table inet wall {{ chain i {{ type filter hook input priority 0; {rule}; }}; }}")
    # No other thread of this script runs while it waits for the error.
    mend = subprocess.Popen([*machines.on(leader), "sh", "-c", "sleep 1 && nft delete table inet wall"])
    waiter.cancel_safe()
    # Like many drivers, this acts on the error without waiting until the session is ready again.
    failure = waiter.pgconn.get_result().error_message.decode().strip()
    outcome = rig.attempt(holder, WRITE)
    mend.wait()
    rig.verdict(outcome != "UPDATE 100", f"after '{failure}', the holder's write gave {outcome}")
