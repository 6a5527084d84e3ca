"""The leader's host is drained, and the successor's requests for votes are a moment late. Its clients have been waiting out the pause.

The successor let them go on as soon as it stood for election. So they began their transactions with the old leader, and lost them with 40001.
docs/deploy.md says that in a drain "no transaction is rolled back".
"""

from concurrent.futures import ThreadPoolExecutor, wait

from _held import CALL, CONTROL, HOSTS, port_of, relayed_cluster
from rig import attempt, verdict

HAND_OVER, VOTE = (CALL, "raft.hand_over"), (CALL, "raft.vote")

with relayed_cluster(CONTROL) as (cluster, relay), ThreadPoolExecutor() as pool:
    cluster.connect().execute("CREATE TABLE t (a int)")
    leader = cluster.processes(role="coordinator")[0]["host"]
    successor = min(host for host in range(HOSTS) if f"h{host}" != leader)
    writer = cluster.connect(on=f"h{successor}")
    # A pid names its coordinator. A standby that finds itself unfit forwards its clients.
    while writer.info.backend_pid % HOSTS != successor:
        writer.close()
        writer = cluster.connect(on=f"h{successor}")
    relay.hold(*HAND_OVER)
    drain = pool.submit(cluster.command, "drain", "--host", leader)
    while not relay.await_held(*HAND_OVER, seconds=1) and not drain.done():
        pass
    relay.hold(*VOTE)
    begun = pool.submit(attempt, writer, "BEGIN; INSERT INTO t VALUES (1)")
    # The successor's answer to either would tell the leader that its term is over.
    for name in "raft.term", "raft.append":
        relay.hold(CALL, f"{name}@{port_of(successor, CONTROL)}")
    relay.release(*HAND_OVER)
    relay.await_held(*VOTE, seconds=1)
    wait([begun], timeout=0.5)
    relay.release()
    outcomes = begun.result(60), attempt(writer, "COMMIT")
    drain.result()
    rows = attempt(cluster.connect(), "SELECT a FROM t")
    verdict(outcomes != ("BEGIN", "COMMIT") or rows != [(1,)], f"the transaction and its COMMIT gave {outcomes}, and the table has {rows}")
