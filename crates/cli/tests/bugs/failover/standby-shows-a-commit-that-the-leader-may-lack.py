"""A standby can apply a commit before the leader does. If a read there showed it at once, a later read elsewhere might lack it.
So a standby whose log has passed the commit that the leader named must have the leader's word for the newer one.
The leader's first reply is held until the standby has a newer commit, and every later question about commits is held too.
Cause: LeaderHandle::snapshot (crates/leader/src/handle.rs) pinned whatever its own log had applied.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import rig
from _held import CALL, REPLY, on_a_standby, relayed_cluster

LATEST, AWAIT = "leader.latest_commit", "leader.await_commit"

with relayed_cluster() as (cluster, relay), ThreadPoolExecutor() as pool:
    for attempt in range(10):
        with on_a_standby(cluster, relay) as (reader, writer, is_undisturbed):
            if rig.attempt(writer, f"CREATE VIEW v{attempt} AS SELECT 'old' AS age") != "CREATE VIEW":
                continue
            relay.hold(REPLY, LATEST)
            read = pool.submit(rig.attempt, reader, f"TABLE v{attempt}")
            relay.await_held(REPLY, LATEST)
            relay.hold(CALL, LATEST)
            relay.hold(CALL, AWAIT)
            relay.await_replies(LATEST)
            rig.attempt(writer, f"CREATE OR REPLACE VIEW v{attempt} AS SELECT 'new' AS age")
            # The standby applies the commit meanwhile. If it is slower, it shows the old view, and this is staged again.
            time.sleep(1 + attempt)
            relay.release(REPLY, LATEST)
            has_asked = relay.await_held(CALL, AWAIT, 3 + attempt)
            is_early = wait([read], 0.5).done and read.result() == [("new",)]
            relay.release()
            if (is_early or has_asked and read.result() == [("new",)]) and is_undisturbed():
                rig.verdict(is_early, f"the standby showed the commit {'before' if is_early else 'once'} the leader had confirmed it")
    rig.undecided("the standby's log never passed the commit that the leader had named")
