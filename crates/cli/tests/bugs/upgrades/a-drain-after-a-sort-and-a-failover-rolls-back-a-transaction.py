"""A REPEATABLE READ transaction on a standby reads a table with a declared order, the table is sorted, and the leader fails over. Then a host is drained.
A drain rolls back no transaction, but this one's UPDATE gets 40001 at COMMIT.
Cause: a switchover waits only for the snapshots that are older than a sort of the present term.
"""

import rig

with rig.Cluster() as cluster:
    [leader] = cluster.processes(role="coordinator")
    session, other = (cluster.connect(on=host) for host in ("h0", "h1", "h2") if host != leader["host"])
    other.execute("CREATE TABLE t (i int, day int, n int) DISTRIBUTED BY (i); CREATE INDEX by_day ON t (day); ALTER TABLE t CLUSTER ON by_day")
    other.execute("INSERT INTO t SELECT i, i * 7919 % 1000, 0 FROM generate_series(1, 200000) g(i)")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    other.execute("CLUSTER t")
    cluster.signal([leader])
    if rig.attempt(other, "SELECT count(*) FROM t") != [(200000,)] or not cluster.heal():
        rig.undecided("the cluster did not fail over")
    cluster.command("drain", "--host", "h3", "--timeout", "10")
    outcome = [rig.attempt(session, sql) for sql in ("UPDATE t SET n = 1 WHERE i <= 1000", "COMMIT")]
    drained = cluster.command("drain", "--host", "h3", "--timeout", "120").returncode
    rig.verdict(outcome != ["UPDATE 1000", "COMMIT"] or drained, f"the transaction gave {outcome}, and then the drain exited with {drained}")
