"""An ASOF JOIN on an expression that makes some kilobytes for each row compares every pair, and takes minutes for 24,000 rows.

Promise: docs/joins.md: ranges "find their matches without trying every pair".
Cause: `End::evaluate` in crates/executor/src/operators/join/band.rs gives up when a batch's text is over the limit for one row.
Control: the same join on a shorter expression.
"""
import rig

JOIN = "SELECT count(*) FROM t a ASOF JOIN t b ON repeat(a.s, {0}) >= repeat(b.s, {0})"

with rig.Cluster(hosts=3, segments_per_host=1) as cluster:
    session = cluster.connect()
    session.execute("CREATE TABLE t AS SELECT i AS id, md5(i::text) AS s FROM generate_series(1, 24000) i DISTRIBUTED BY (id)")
    if (control := rig.attempt_within(90, cluster, session, JOIN.format(3))) != [(24000,)]:
        rig.undecided(f"the control gave {control}")
    got = rig.attempt_within(90, cluster, session, JOIN.format(300))
    rig.verdict(got != control, f"within 90 processor seconds, the join gave {got}")
