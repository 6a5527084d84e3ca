"""A standby is moved, and the leader's host dies after the old process has stopped, but before the new one has joined. That is one failure,
so service should resume within 60 s. Instead the new process waited for the dead one, as after a restart, until an operator ran `declare-lost`.
The gap is usually a few tenths of a second. Here the new host is held up until the death.
"""

import signal
import threading

import _moves
import rig

with rig.Cluster(segments_per_host=1) as cluster:
    cluster.connect().execute("CREATE TABLE t AS SELECT generate_series(1, 100) AS i")
    cluster.heal()
    leader = cluster.processes(role="coordinator")[0]["host"]
    moved = cluster.processes(role="standby")[0]
    session = cluster.connect(on=leader)
    victims = cluster.processes(host=leader)
    starter = cluster.processes(host="h3", role="host")
    cluster.signal(starter, signal.SIGSTOP)
    # A move that kept the old process until the new one had joined would be right, and might not return.
    threading.Thread(target=rig.attempt, args=(session, f"SELECT gp_move_coordinator('{moved['host']}', 'h3')"), daemon=True).start()
    _moves.await_exit([moved])
    cluster.signal(victims)
    _moves.await_exit(victims)
    cluster.signal(starter, signal.SIGCONT)

    got = _moves.await_rows(cluster, "SELECT count(*) FROM t")
    rig.verdict(got != [(100,)], f"a query gets {got}; status says {cluster.status().get('waiting')}")
