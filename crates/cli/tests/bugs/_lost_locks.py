"""A failover through which a standby's sessions cannot keep their locks."""

import signal

import rig


def lose_leader_and_locks_of(cluster, standby):
    """The leader gives the standby up, and dies before the standby can hear of that."""
    leader = cluster.processes(role="coordinator")
    observer = cluster.connect(on=leader[0]["host"])
    sleepers = cluster.processes(role="host", host=standby) + cluster.processes(role="standby", host=standby)
    cluster.signal(sleepers, signal.SIGSTOP)
    is_given_up = rig.processes.wait_for(lambda: "is silent" in cluster.logs(), 30, every=0.1)
    # The forfeit is in the log when the locks are free.
    rig.processes.wait_for(lambda: observer.execute("SELECT count(*) FROM pg_locks").fetchone() == (0,), 30, every=0.1)
    cluster.signal(leader)
    cluster.signal(sleepers, signal.SIGCONT)
    if not is_given_up:
        rig.undecided("the leader did not give the standby up")
