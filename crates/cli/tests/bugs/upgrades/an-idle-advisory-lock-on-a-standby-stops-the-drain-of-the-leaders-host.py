"""An idle session on a standby holds an advisory lock, as a scheduler does for as long as it runs, and the leader's host is drained.
The drain, and so `ledgerline upgrade`, waits until that session lets go or is terminated. It should end, and the session should keep its lock.
Cause: advisory locks are in the leader's memory alone, so crates/coordinator/src/drain.rs waits for them. They would have to pass to the successor.
"""

import rig

with rig.Cluster() as cluster:
    leader = cluster.processes(role="coordinator")[0]["host"]
    holder, rival = (cluster.connect(on=host) for host in ("h0", "h1", "h2") if host != leader)
    holder.execute("SELECT pg_advisory_lock(1)")
    drained = cluster.command("drain", "--host", leader, "--timeout", "30")
    taken, session = rig.attempt(rival, "SELECT pg_try_advisory_lock(1)"), rig.attempt(holder, "SELECT 1")
    rig.verdict(drained.returncode != 0 or taken != [(False,)] or session != [(1,)], f"the drain exited with {drained.returncode}; a rival's try gives {taken}, and the holder's next statement {session}")
