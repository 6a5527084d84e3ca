"""The publisher's role has every kind of timeout, and the first copy takes longer than those, since it waits for a lock here."""

import rig
from _subscriptions import run, wait_for


def check(pair):
    pair.both("CREATE TABLE t (n int PRIMARY KEY)")

    pair.there.execute("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t; CREATE ROLE feed LOGIN REPLICATION IN ROLE pg_read_all_data")
    pair.here.execute(pair.creation(options="WITH (enabled = false)").replace("user=ledgerline", "user=feed"))
    for timeout in "transaction", "statement", "lock", "idle_session", "idle_in_transaction_session":
        pair.there.execute(f"ALTER ROLE feed SET {timeout}_timeout = '2s'")
    with pair.connect_here(autocommit=False) as holder:
        holder.execute("LOCK TABLE t")
        pair.alter("ENABLE")
        lasting = "SELECT 1 FROM pg_stat_activity WHERE usename = 'feed' AND state = 'idle in transaction' AND state_change < now() - interval '3s'"
        pair.check(wait_for(lambda: rig.attempt(pair.there, lasting)), "the copy outlasts the timeouts")
    pair.check_equal("t")


run(check, 18)
