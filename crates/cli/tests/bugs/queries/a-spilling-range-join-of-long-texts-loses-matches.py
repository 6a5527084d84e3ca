"""A range join that spills loses matches, if its texts share over 96 bytes and an end fails for a row that a condition drops.

Promise: a query's result equals a single-node run's.
Cause: crates/executor/src/operators/join/sweep.rs took a side to be in order, though a batch in which an end fails is sorted first.
Control: the same join with an end that cannot fail.
"""
import rig

CODE = "repeat('x', 120) || lpad((n * {} % 20000)::text, 6, '0')"
JOIN = "SELECT count(b.n) FROM item i LEFT JOIN band b ON i.parts <> 0 AND i.code || 1 {} i.parts BETWEEN b.low AND b.high"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    rows = "FROM generate_series(1, 20000) n DISTRIBUTED BY (n)"
    session.execute(f"CREATE TABLE item AS SELECT n, {CODE.format(7919)} AS code, sign(n % 5000)::int AS parts {rows}")
    session.execute(f"CREATE TABLE band AS SELECT n, {CODE.format(7907)} AS low, {CODE.format(7907)} || 'z' AS high {rows}")
    session.execute("SET ledgerline.force_spill = on")
    if (control := rig.attempt(session, JOIN.format("*"))) != [(19996,)]:
        rig.undecided(f"the control gave {control}")
    got = rig.attempt(session, JOIN.format("/"))
    rig.verdict(got != control, f"{got} rows matched, of {control}")
